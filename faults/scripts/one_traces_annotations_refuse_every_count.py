"""Promised (docs/promises.md, 5): a request that is alone is answered if it can be within 60 s, or else gets a 400
that says how to narrow it. A trace has no size limit. One long run has an annotation of 4,000 bytes on each of its
12,000 spans. Another has one span, with a short annotation of the same name. The script counts by that annotation,
in the small trace alone, and then in one span of the large one.

What goes wrong: each takes seconds, and gets a 400 that says to narrow it, though one span matches. All of the
large trace's values are read before any filter is applied.

CONTROL=1: the same annotations are on 12,000 traces.
"""

from rigs.base import CONTROL, span, verdict
from rigs.notes import Noted, note, sid, tid

with Noted(latency="5-20") as c:
    key, N = c.team("a"), 12000
    of = lambda i: 1 + i if CONTROL else 2
    c.save(key, [span(1, 1)] + [span(of(i), i) for i in range(1, N + 1)])
    c.annotate(key, [note(1, "review", "fine", 1)])
    for a in range(1, N, 3000):
        c.annotate(key, [note(of(i), "review", (f"{i} " + "lorem ipsum " * 400)[:4000], i) for i in range(a, a + 3000)])
    c.flush()
    got = []
    for only in ({"trace_id": tid(1)}, {"trace_id": tid(of(7)), "span_id": sid(7)}):
        st, r, took = c.ask(
            "POST", "/v1/search", key, {"limit": 0, "count": True, "count_by": ["@note.review"], **only}, secs=5
        )
        got.append((st, r.get("total") if r else None, round(took, 1)))
        print(str(r)[:160])
    verdict(any(g[:2] != (200, 1) for g in got), f"(status, total, seconds) of two counts of one span each: {got}")

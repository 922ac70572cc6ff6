"""Promised (docs/promises.md, 3): results are exact, and `@KEY:word` finds the spans whose attribute KEY has the word.

Spans have the attributes `note.text`, `call.model` and `span.status`. Each query stands beside the total that
release 0.2.0 gives for it.

What goes wrong: they get a 200 with other spans, and nothing in the reply says that the name now means something
else. The same answer, a 400 or a hint that shows the name in quotes would all pass.

CONTROL=1: the names start with `my`.
"""

from rigs.base import CONTROL, request, span, untested, verdict
from rigs.surroundings import Place

P = "my" * CONTROL
QUERIES = [
    (P + "note.text", "@{}:refund", 10),
    (P + "note.text", "hello NOT @{}:refund", 3),
    (P + "call.model", "@{}:large", 10),
    (P + "span.status", "@{}:error", 10),
]
with Place(1, fail=0) as c:
    key, silent = c.team("a"), 0
    c.must(
        "POST",
        "/v1/traces",
        key,
        request(
            [
                span(
                    n,
                    n,
                    {"text": "hello", P + "note.text": "refund", P + "call.model": "large", P + "span.status": "error"},
                )
                for n in range(1, 11)
            ]
        ),
    )
    c.save(key, range(11, 14))
    for name, q, total in QUERIES:
        st, r, _ = c.ask("POST", "/v1/search", key, {"q": q.format(name), "count": True, "limit": 1})
        if st not in (200, 400):
            untested(f"a search got {st}")
        silent += st == 200 and r["total"] != total and f'"{name}"' not in str(r.get("hint"))
    verdict(silent, f"{silent} of {len(QUERIES)} queries get another answer with no error and no hint")

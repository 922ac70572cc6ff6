"""Promised (docs/teams.md; promise 2): a cursor across teams "has about six characters for each team", and pages that
follow it keep the first page's snapshot for 10 minutes. 40 teams keep spans for 7 days, and one keeps them for
ever, with 1,500 traces of a month ago. A key for all lists the traces, oldest first, in pages of 20.

What goes wrong: each page adds a gap to the cursor for every team whose cutoff is past the page. The cursor reaches
64 KiB, and the listing ends in a 400.

CONTROL=1 sets no retention.
"""

from rigs.access import CONTROL, Teams
from rigs.base import NOW, span, verdict

with Teams() as c:
    c.save(c.make("archive"), [span(i, i, start=NOW - 30 * 86400 * 10**9 + i) for i in range(1, 1501)])
    for n in range(40):
        c.save(c.make(f"team{n}"), [span(5000 + n, 1)])
        if not CONTROL:
            c.op("PUT", f"/teams/team{n}/retention", {"seconds": 7 * 86400})
    key, body, listed, sizes = c.across()["api_key"], {"group_by": "trace", "order": "oldest"}, [], []
    while len(sizes) < 200:
        st, r, _ = c.ask("POST", "/v1/search", key, body)
        if st != 200:
            break
        listed += [(h["team"], h["trace_id"]) for h in r["hits"]]
        if not r["next_cursor"]:
            break
        body["cursor"] = r["next_cursor"]
        sizes.append(len(body["cursor"]))
verdict(
    st != 200 or not len(listed) == len(set(listed)) == 1540,
    f"{len(listed)} of 1540 traces in {len(sizes)} pages; the cursor went from {sizes[0]} to {sizes[-1]} characters; the last reply was {st} {r.get('error', '')}",
)

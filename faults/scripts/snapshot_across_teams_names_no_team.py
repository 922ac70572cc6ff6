"""Promised (docs/api.md, Following new spans; docs/teams.md; promise 3): every reply's `snapshot` can be searched with
`at`, and `after` keeps only what was saved since. This takes a snapshot with a key across two teams, by the
cheapest request: {"limit": 0, "snippets": false}. It then saves 2 more spans beside the 8 old ones.

What goes wrong: no team is asked, so the token lists none. `at` then finds nothing, and `after` finds all history,
both with a 200.

CONTROL=1 leaves "snippets" out.
"""

from rigs.access import CONTROL, Teams
from rigs.base import span, verdict

with Teams() as c:
    a, b = c.make("acme"), c.make("globex")
    c.save(a, [span(i, i, {"t": "hello"}) for i in range(1, 6)])
    c.save(b, [span(i, i, {"t": "hello"}) for i in range(1, 4)])
    keys = [c.across()["api_key"], c.across(["acme", "globex"])["api_key"]]
    tokens = [c.find(key, limit=0, **({} if CONTROL else {"snippets": False}))["snapshot"] for key in keys]
    for key in a, b:
        c.save(key, [span(99, 99, {"t": "hello"})])
    at, after = (
        [c.find(key, q="hello", count=True, **{member: token})["total"] for key, token in zip(keys, tokens)]
        for member in ("at", "after")
    )
verdict(at != [8, 8] or after != [2, 2], f"`at` counts {at} of 8 spans, and `after` {after} of 2 new ones")

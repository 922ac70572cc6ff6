"""Promised (docs/teams.md): `snapshot`, `at` and `after` "work with any key across the very same teams". Keys expire
after a day, so a follower must change keys. A follower has a key for "*". Between its last reply and its first
request with the next key for "*", a team is made. In a second round one is deleted.

What goes wrong: `after` gets a 400 for good. Once the old key has expired, the follower can only miss spans, or
start again from all history.

CONTROL=1 changes no team.
"""

from rigs.access import CONTROL, Teams
from rigs.base import span, verdict

with Teams() as c:
    acme, got = c.make("acme"), []
    c.make("globex")
    c.save(acme, [span(1, 1)])
    for n, change in enumerate([lambda: c.make("initech"), lambda: c.op("DELETE", "/teams/globex")], 2):
        token = c.find(c.across()["api_key"])["snapshot"]
        c.save(acme, [span(n, n)])
        if not CONTROL:
            change()
        st, r, _ = c.ask("POST", "/v1/search", c.across()["api_key"], {"after": token})
        got.append(len(r["hits"]) if st == 200 else f"{st} {r['error']['message']}")
verdict(got != [1, 1], f"with the next key, `after` found {got} of [1, 1] new spans")

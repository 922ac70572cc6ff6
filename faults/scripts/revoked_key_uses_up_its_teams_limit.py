"""Promised (docs/admin-api.md; docs/api.md, Errors; docs/teams.md): once a revocation returns, no node accepts the
key, and it gets a 401. A team gets at least 80% of its limit. A team has a limit on searches, and uses a tenth of
it. A key that had been used is revoked. Its client goes on sending long queries with a wrong cursor.

What goes wrong: the 400 comes before the ledger is asked, so the nodes go on taking the key for good. Its work is
charged to the team, whose own searches get 429s.

CONTROL=1 leaves the cursor out.
"""

import collections
import time

from rigs.access import CONTROL, Teams
from rigs.base import now, prose, span, threads, verdict

with Teams() as c:
    acme = c.make("acme")
    c.save(acme, [span(i, i, {"t": prose(50)}) for i in range(1, 300)])
    old = c.key("acme", "read")
    [c.find(key, node=i) for i in range(3) for key in (acme, old["api_key"])]
    c.limit("acme", search_cpu_ms_per_s=50)
    c.op("DELETE", "/teams/acme/keys/" + old["id"])
    body, end, revoked, own = (
        {"q": prose(900), **({} if CONTROL else {"cursor": "x"})},
        now() + 20,
        collections.Counter(),
        collections.Counter(),
    )

    def client(i):
        while now() < end:
            if i:
                revoked[c.search(old["api_key"], **body)[0]] += 1
                time.sleep(0.005)
            else:
                own[c.search(acme, q="absent")[0]] += 1
                time.sleep(0.25)

    threads(4, client)
verdict(
    own[429] > own[200] / 4,
    f"in 20 s after its revocation the key got {dict(revoked)}; the team's own searches got {dict(own)}",
)

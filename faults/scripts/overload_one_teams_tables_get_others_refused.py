"""Promise 6: while one team floods, other teams' median search latency stays within 2x. docs/overload.md: teams get
equal service, by measured cost.

One team keeps 18 tables (grouped measures of 0.4 CPU-seconds) under way, and obeys its hints. Once a second, one of
eight other teams sends 30 small cached counts at once, as an investigator agent does. That is under 2% of the
cluster. They obey their hints too.

It fails if their median passes 2x, or over 5% get a 429. A fifth to a half do. The flood narrows the door for scans
for all teams. Each other team then has one place, and is refused by the stays of the flood's scans, and not by its
own.
"""

import time

from rigs.base import WORDS, E, untested, verdict
from rigs.many import flood
from rigs.overload import TABLE, Site, big_team, burst, pct, quiet_teams, search, storm

with Site(3) as c:
    keys, loud = quiet_teams(c, 8), big_team(c)

    def look(n):
        out = burst(
            c.ports,
            [(i, search(keys[i % 8], q=WORDS[j], count=True, limit=0)) for i in range(n) for j in range(30)],
            10,
            warm=60,
        )
        return round(pct([o[1] for o in out], 50) * 1e3, 1), sum(o[2][0][0] != 200 for o in out), len(out)

    def table(n):
        """Equal tables would be made only once."""
        return search(loud, end=str(2**62 + n), **TABLE)

    for _ in range(3):
        burst(c.ports, [(0, search(k, q=WORDS[j], count=True, limit=0)) for k in keys for j in range(30)])
        c.search(loud, **TABLE)
    before = look(4)
    flood = None if E("CONTROL") else storm(c.ports, table, 18, 14, obey=True)
    time.sleep(4)
    during = look(8)
    seen = flood and flood()
    print("the flood got", seen)
    if flood and not seen:
        untested("the flood got no replies")
verdict(
    during[0] > 2 * before[0] or during[1] > 0.05 * during[2],
    f"other teams' counts had a median of {during[0]} ms, {during[0] / before[0]:.1f}x the unloaded {before[0]}; {during[1]} of {during[2]} got a 429 at first (unloaded: {before[1]} of {before[2]})",
)

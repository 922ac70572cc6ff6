"""Promise 6: while one team floods, other teams' median search latency stays within 2x. docs/teams.md: under overload
a key across teams "has one team's share, and uses up none of its teams' shares".

Twelve small teams search with their own keys. One key across all teams keeps 300 top-20 searches under way, and
obeys every hint.

The teams' own searches then take about 50 times as long, all of it in the stage `barrier`. Each waits for a lock on
its team's view, which the key's searches hold and queue for while they wait for the key's turns.
"""

from rigs.base import WORDS, E, verdict
from rigs.many import flood
from rigs.overload import Site, beside, quiet_teams, same, search, storm, top20

with Site(3) as c:
    keys = quiet_teams(c, 12, 1000)
    c.flush()
    key = c.admin("POST", "/keys", {"name": "incident", "teams": "*"})[1]["api_key"]
    flood = lambda secs: [storm(c.ports, same(search(key, q=WORDS[0])), int(E("AT_ONCE", 300)), secs, obey=True)]
    result = beside(c, {"top 20s": (30, top20(keys))}, flood, secs=9)
verdict(*result)

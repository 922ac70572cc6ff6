"""Promised (docs/api.md, Paging): "Expiry never makes a trace appear twice." Equal ids in two teams are two traces
(docs/teams.md). Two teams have the same four traces, as when a collector sends to both, and a retention. Each trace
has an early span and a late one. A key across both lists them by trace, oldest first, with a first page of 3, and
of 4. The early spans then expire.

What goes wrong: the team that did not have the page's last hit is told to go on from just before that trace. So it
takes the trace for one that expired unlisted, and lists it again.

CONTROL=1 goes on before anything expires.
"""

import time

from rigs.access import CONTROL, Teams
from rigs.base import span, untested, verdict, wait

with Teams() as c:
    keys, start, lists = [c.make("acme"), c.make("globex")], time.time_ns() - 50 * 10**9, []
    for name, key in zip(("acme", "globex"), keys):
        c.op("PUT", f"/teams/{name}/retention", {"seconds": 60})
        c.save(
            key, [span(t, id, start=start + t + late * 10**9) for t in range(1, 5) for id, late in ((1, 0), (2, 50))]
        )
    key, body = c.across()["api_key"], {"group_by": "trace", "order": "oldest"}
    firsts = [c.find(key, limit=limit, **body) for limit in (3, 4)]
    if any(int(h["span_id"], 16) != 1 for first in firsts for h in first["hits"]):
        untested("the spans expired too soon")
    if not CONTROL and not wait(lambda: c.find(key, count=True)["total"] == 8, 30):
        untested("nothing expired")
    for first in firsts:
        lists.append(
            [
                f"{h['team']}/{int(h['trace_id'], 16)}"
                for h in first["hits"] + c.find(key, limit=100, cursor=first["next_cursor"], **body)["hits"]
            ]
        )
verdict(any(not len(it) == len(set(it)) == 8 for it in lists), f"8 traces were listed as {lists}")

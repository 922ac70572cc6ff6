"""Promised (docs/teams.md, The request log): each read and deletion of a known key is logged with `tidewrack.team`,
"the key's team". `@tidewrack.team:=acme` answers "Who read acme?" A team's traces are read, as in a last export,
and the team is then deleted at once.

What goes wrong: names are looked up when the entries are saved, up to 3 s later. These reads have no team, and the
list that ties their key to it is gone too.

CONTROL=1 does not delete the team.
"""

import time

from rigs.access import CONTROL, Teams, tid
from rigs.base import span, verdict

with Teams() as c:
    ops, names = c.log_on(), [f"acme{n}" for n in range(3)]
    for name in names:
        key = c.make(name)
        c.save(key, [span(i, i) for i in range(1, 7)])
        for i in range(1, 7):
            c.must("GET", "/v1/traces/" + tid(i), key)
        if not CONTROL:
            c.op("DELETE", "/teams/" + name)
    time.sleep(11)
    reads = '@http.route:="/v1/traces/{trace_id}"'
    logged, named = (
        c.find(ops, q=reads, count=True)["total"],
        sum(c.find(ops, q=f"{reads} @tidewrack.team:={name}", count=True)["total"] for name in names),
    )
verdict(named != 18, f"of 18 reads, {logged} are logged, and {named} with their team")

"""Promise 5: no node's resident memory passes --memory-limit. docs/teams.md: in the request log "floods are summed up
by key, route and status".

The request log is on. Eight connections with one read key send requests to one node, each with another HTTP method
of 60 KB. All get a 405.

What goes wrong: entries are summed up by their method too, and its bytes are not counted. So each request is kept,
twice. A batch of them is too large to save, the writer then takes no more, and the rest pile up outside any budget.
CONTROL=1 sends as many bytes in a header, with the method PUT.
"""

import time

from rigs.base import Cluster, call, untested, verdict
from rigs.many import flood, raw
from rigs.memory import CONTROL, LIMIT, Watch, over

with Cluster() as c:
    watch = Watch(c, cap=2000)
    c.team("t")
    c.team("ops")
    key = c.admin("POST", "/teams/t/keys", {"scope": "read"})[1]["api_key"]
    if c.admin("PUT", "/log", {"team": "ops"})[0] != 200 or call(c.ports[0], "GET", "/v1/fields", key)[0] != 200:
        untested("the set-up failed")
    time.sleep(4)
    long = "X" * 60_000
    make = lambda n: (
        raw("PUT", "/v1/fields", key, more=f"X-Note: {n}{long}\r\n")
        if CONTROL
        else raw(f"M{n}{long}", "/v1/fields", key)
    )
    replies = flood(type("One", (), {"ports": c.ports[:1]}), make, 8, 15, 1)()
    peaks, _ = watch.take()
    if not over(peaks) and sum(replies.values()) < 10_000:
        untested(f"too few requests were sent: {replies}")
verdict(over(peaks), f"peak {max(peaks)} MiB of {LIMIT} (the script ends a node at 2000); replies {replies}")

"""Promised: a span that is counted as rejected is not saved, so it replaces nothing.

Does: all clocks start 40 days ahead. A sender retries through the start, as SDKs do, and is told that its copy is
past the retention. Then the date is put right. CONTROL=1 sends 5 s after the start.

Goes wrong: the rejected copy stands in place of the acknowledged one.
"""

import time

from rigs.base import CONTROL, request, span, untested, verdict, wait
from rigs.members import ADMIN
from rigs.surroundings import Dated

DAY, NODES = 86400, ("node0", "node1", "node2")
with Dated(3, latency="1-5", fail=0) as c:

    def retain(seconds):
        c.must("PUT", "/v1/admin/teams/a/retention", ADMIN, {"seconds": seconds})

    key = c.team("a")
    retain(30 * DAY)
    c.save(key, [1], "acknowledged")
    c.stop(0, 1, 2)
    c.date("+40d", *NODES, "store")
    time.sleep(1.5)
    c.start(0, 1, 2)
    if CONTROL and c.ready(0, 1, 2):
        time.sleep(5)
    for _ in range(3000):
        status, reply, _ = c.put(key, request([span(1, 1, {"text": "rejected"})]))
        if status == 200:
            break
        time.sleep(0.01)
    if status != 200 or b"1 rejected" not in reply:
        untested(f"the write got {status} {reply}")
    c.date("+0", "store")
    time.sleep(1.5)
    c.date("+0", *NODES)
    wait(lambda: c.ids(key) == {1}, 40) or untested("the span did not come back")
    verdict(c.ids(key, "rejected"), f"spans with the rejected text: {c.ids(key, 'rejected')}")

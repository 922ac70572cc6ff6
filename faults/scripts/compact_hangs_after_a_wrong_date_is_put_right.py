"""Promised: after `compact`, "`compactions_pending` returns to 0 when that is done".

Does: all clocks start 40 days ahead, and the retention is lifted. More spans are flushed and compacted, and then the
date is put right. CONTROL=1 sets a year in place of lifting it.

Goes wrong: the merge is now due, and is counted as pending, but the planner takes the idle team for settled.
"""

import time

from rigs.base import CONTROL, untested, verdict, wait
from rigs.members import ADMIN
from rigs.surroundings import Dated

DAY, NODES = 86400, ("node0", "node1", "node2")
with Dated(3, latency="1-5", fail=0) as c:

    def boot(date):
        c.stop(0, 1, 2)
        c.date(date, *NODES, "store")
        time.sleep(1.5)
        c.start(0, 1, 2)
        c.ready(0, 1, 2) or untested("the nodes did not start")

    def retain(seconds):
        c.must("PUT", "/v1/admin/teams/a/retention", ADMIN, {"seconds": seconds})

    key = c.team("a")
    retain(30 * DAY)
    c.save(key, [1])
    boot("+40d")
    wait(lambda: c.ids(key) == set(), 15) or untested("the spans were not hidden")
    retain(365 * DAY if CONTROL else None)
    c.save(key, [2])
    c.flush()
    c.compact(5)
    time.sleep(3)
    c.date("+0", "store")
    time.sleep(1.5)
    c.date("+0", *NODES)
    wait(lambda: c.ids(key) == {1, 2}, 40) or untested("the span did not come back")
    is_done, took = c.compact(40)
    verdict(not is_done, f"{c.info('a')['compactions_pending']} pending after {took} s")

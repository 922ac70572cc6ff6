"""Promised (docs/changing.md): `may-stop` "reserves that in the ledger, so it is safe for several operators and
scripts at once".

Two scripts run the manual's loop on three nodes at the same time, say one for a new setting and one for a new
kernel. Both begin with node 0. The first restarts it at once, and goes on to node 1. The second takes some seconds
from its yes to its SIGTERM. Each stops a node only after a yes for it.

What goes wrong: a reservation has no owner, so both get a yes for node 0, and the first restart ends it for both.
Nodes 0 and 1 are then stopped together, and the cluster refuses everything. It passes if either script is refused
or kept waiting. CONTROL=1 has the second script ask just before it stops.
"""

import time

from rigs.base import E, untested, verdict, wait
from rigs.members import Site

with Site(3) as c:
    key = c.team("acme")
    assert wait(lambda: c.write(2, key, 1)[0] == 200, 20)

    def may_stop(script, node, secs):
        rc, said = c.cli(2, "may-stop", c.peer(node), "--wait", f"{secs}s")
        print(f"script {script}: {said}")
        return rc == 0

    if not may_stop(1, 0, 30):
        untested("no node may stop")
    second = not E("CONTROL") and may_stop(2, 0, 2)
    c.stop(0)
    c.start(0)
    if may_stop(1, 1, 20):
        c.stop(1)
    if second or may_stop(2, 0, 2):
        c.stop(0)
    time.sleep(2)
    seen = [c.write(2, key, n)[0] for n in (2, 3)]
    verdict(200 not in seen, f"{3 - len(c.procs)} of 3 nodes are stopped, each after a yes; writes get {seen}")

"""Promised (docs/changing.md): the loop of `may-stop --zone $zone --wait 10min`, SIGTERM and a start restarts all
zones, and "`may-stop` succeeds if the cluster serves without those nodes".

Four nodes are in zones a, b, c and a. The last dies, and its votes move. Then the live node of zone a is restarted
twice by that recipe, as for an upgrade and its rollback.

What goes wrong: the first yes also reserves a stop of the dead node, which never starts again. So every later request
for the zone is refused, however long it waits. CONTROL=1 keeps all four nodes.
"""

import time

from rigs.base import CONTROL, untested, verdict
from rigs.members import Site

with Site(4, zones="abc", flags=["--replace-after", "5s"]) as c:
    if not CONTROL:
        c.kill(3)
        time.sleep(10)
    zone = [i for i in (0, 3) if i in c.procs]
    rc, said = c.cli(1, "may-stop", "--zone", "a", "--wait", "40s")
    if rc != 0:
        untested(f"the first round was refused: {said}")
    c.stop(*zone)
    c.start(*zone)
    if not c.ready(*c.procs):
        untested("the zone did not return")
    rc, said = c.cli(1, "may-stop", "--zone", "a", "--wait", "15s")
    verdict(rc != 0, f"the second round: {said}")

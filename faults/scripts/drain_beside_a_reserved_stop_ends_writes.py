"""Promised (docs/changing.md): `may-stop` succeeds only if the cluster serves without those nodes, "so it is safe for
several operators and scripts at once", and a reservation "does refuse a drain that would leave too few to spare".

Six nodes in three zones. One died a while ago, and the others have taken its votes. One operator is told that zone
a may stop. Another then drains a node of zone b. Zone a is stopped, as was allowed.

What goes wrong: the drain is not refused, since it counts the dead node as one of the five copies. New extents may
not use the draining node, so only two of their five holders run, and every write gets a 503 until zone a is back.
Any refusal of the drain or of the stop passes.

CONTROL=1 leaves out the drain.
"""

import collections
import time

from rigs.base import E, now, untested, verdict, wait
from rigs.members import Site

with Site(6, "abc", flags=["--replace-after", "5s", "--seal-after", "5s"]) as c:
    key = c.team("acme")
    assert wait(lambda: c.write(1, key, 1)[0] == 200, 20)
    c.kill(5)
    time.sleep(10)
    rc, said = c.cli(1, "may-stop", "--zone", "a", "--wait", "60s")
    print("may-stop --zone a:", rc, said)
    if rc:
        untested("zone a was never allowed to stop")
    if not E("CONTROL"):
        rc, said = c.cli(1, "drain", c.peer(4), timeout=8)
        print("drain:", rc, said)
        if rc and not c.members(1)[4]["draining"]:
            verdict(False, "the drain was refused")
    if not all(c.members(1)[i]["may_stop"] for i in (0, 3)):
        untested("the reservation is gone")
    c.stop(0, 3)
    time.sleep(5)
    seen, end, n = collections.Counter(), now() + 30, 1
    while now() < end:
        n += 1
        st, reply, _ = c.write((1, 2, 4)[n % 3], key, n)
        seen[st] += 1
        time.sleep(0.2)
    print("last reply:", st, reply, "| readyz:", [c.readyz(i)[0] for i in (1, 2, 4)])
    verdict(seen[200] < sum(seen.values()) / 2, f"writes from 5 to 35 s after the stop that was allowed: {dict(seen)}")

"""Promised (docs/failures.md): for a damaged small record, "the nodes make it again", and the operator does nothing.
Three nodes run. The bucket loses `formed`, an empty object from the cluster's first second. Then a fourth node is
added.

What goes wrong: no node writes it again. The new one waits for good "for the seeds to found the cluster", though
they run and are ready.

CONTROL=1: the record stays.
"""

import glob
import os
import time

from rigs.base import PORT, call, now, untested, verdict
from rigs.recovery import CONTROL, Site, version

with Site() as c:
    key = c.team("a")
    c.save(key, [version(1, "x")])
    c.flushed()
    time.sleep(3)
    records = glob.glob(c.dir + "/store/b/named*%2Fformed") or untested("the record was not found")
    if not CONTROL:
        os.unlink(records[0])
    time.sleep(5)
    c.flushed()
    c.ports.append(PORT + 6)
    c.start(3)
    t = now()
    ready = c.ready(90)
    verdict(not ready, f"after {now() - t:.0f} s, its /readyz says {call(c.ports[3], 'GET', '/readyz', '')[:2]}")

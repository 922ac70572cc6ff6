"""Bug 443 with a damaged record. With the bucket down, a span's finished version is acknowledged, and then in another
extent its running one. Two of three holders are lost, and on the third, which keeps running, the finished version's
record has rotted. The bucket is back, the other extent is sealed, and `accept-loss` is run.

What goes wrong: the span neither stands nor is listed, though the running version was sound until that seal.

CONTROL=1: the third holder restarts, so that its journal's length shows the damage.
"""

import glob
import time

from rigs.base import untested, verdict
from rigs.recovery import CONTROL, HOLDING, VOTING, Site, version

with Site(6, own=lambda i: VOTING if i < 3 else HOLDING, flags=["--replicas", 3, "--ledger-groups", 1]) as c:
    time.sleep(3)
    key, holders = c.team("a"), {3, 4, 5}
    c.flushed()
    c.faults(outage=True)
    c.save(key, [version(1, "finished", 2)])
    time.sleep(1)
    # That closes the extent.
    c.kill(*holders)
    c.start(*holders)
    c.save(key, [version(1, "running"), version(2, "beside")])
    time.sleep(1)
    left = min(holders, key=lambda i: c.metric(i, "tail_bytes"))
    c.kill(*holders - {left})
    with open(min(glob.glob(c.folder(left) + "/journal/*.log")), "r+b") as f:
        byte = f.read(58)[57]  # in the first record
        f.seek(57)
        f.write(bytes([byte ^ 1]))
    if CONTROL:
        c.kill(left)
        c.start(left)
    if isinstance(c.texts(key, 0), dict):
        untested("the finished version is still in memory")
    c.faults(outage=False)
    c.flush(10)
    time.sleep(5)
    if "Gave up 0" in c.accept_loss():
        untested("no record was damaged")
    got, (spans, _) = c.texts(key), c.listed("a")
    verdict(1 not in got and not spans, f"{got} stand, and {len(spans)} are listed")

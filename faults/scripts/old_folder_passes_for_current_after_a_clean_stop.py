"""Promised (docs/promises.md, 1): an acknowledged span survives a minority of old or lost disks, and once more have
failed, service waits. docs/failures.md: a node that comes back with an old disk recovers from the others. Three
nodes stop cleanly. The bucket is copied, as for a move, and node 0's folder gets a snapshot. Nodes 0 and 2 start on
the copy, acknowledge 20 spans, and crash. Node 0 is rolled back to its snapshot, with its former --store-url, and
node 1 starts with the one that it always had. Later node 2 joins them there, with its current folder.

What goes wrong: nodes 0 and 1 are ready, and answer without the 20 spans. They acknowledge another, so one of two
histories is lost once node 2 is back.

CONTROL=1: the bucket is not moved. Nodes 0 and 1 then wait for node 2, and nothing is lost.
"""

import shutil
import time

from rigs.base import call, request, untested, verdict
from rigs.recovery import CONTROL, Site, version

with Site() as c:
    key = c.team("a")
    c.save(key, [version(100, "before")])
    c.flushed()
    time.sleep(5)
    c.stop(0, 1, 2)
    shutil.copytree(c.folder(0), c.dir + "/snapshot")
    former = c.bucket
    if not CONTROL:
        shutil.copytree(c.dir + "/store/b", c.dir + "/store/moved")
        c.bucket = former[:-1] + "moved"
    c.start(0, 2)
    if not c.ready():
        untested("a majority did not start after the clean stop")
    for n in range(1, 21):
        c.save(key, [version(n, "acknowledged")])
    c.kill(0, 2)
    c.wipe(0)
    shutil.copytree(c.dir + "/snapshot", c.folder(0))
    c.bucket = former
    c.start(0, 1)
    early, more = (
        c.texts(key, 15),
        call(c.ports[1], "POST", "/v1/traces", key, request([version(200, "meanwhile")]))[0] == 200,
    )
    c.start(2)
    c.ready()
    time.sleep(3)
    late = [c.texts(key, 15) for _ in range(3)]
    count = lambda it: len(it) if isinstance(it, dict) else f"a {it[0]}"
    verdict(
        isinstance(early, dict) and len(early) < 21 or any(isinstance(it, dict) and len(it) < 21 + more for it in late),
        f"of 21 spans, nodes 0 and 1 give {count(early)}; once node 2 is back, of {21 + more} the three give {[count(it) for it in late]}",
    )

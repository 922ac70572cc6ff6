"""Promised (docs/promises.md, 4): "Never stale, never partial. Without ... data that it needs, a request gets a 503".
`accept-loss` "destroys no span that a remaining node holds". docs/recovery.md: the team's searches get a 503 until
its spans are saved, and a missing object of the lost and found "is reported as a segment is". Three nodes flush 5
spans, and then acknowledge an update of each and 15 new ones. Two nodes and the third's ledger are lost. Just after
`accept-loss` has written and checked the objects of the lost and found, they go missing. They are put back after a
search.

What goes wrong: that search gets a 200 with the old versions and without the new spans. A missing segment gives a
503.

CONTROL=1: the objects stay.
"""

import collections
import glob
import os
import shutil
import threading
import time

from rigs.base import untested, verdict, wait
from rigs.recovery import ADMIN, CONTROL, Site, version

for attempt in range(3):
    with Site(latency="100-150", flags=["--ledger-groups", 1, "--memory-cache", 0]) as c:
        c.flags[c.flags.index("--disk-cache") + 1] = "0"
        key = c.team("a")
        c.save(key, [version(n, "old") for n in range(1, 6)])
        c.flushed()
        c.faults(outage=True)
        c.save(key, [version(n, "new") for n in range(1, 21)])
        time.sleep(0.5)
        c.kill(0, 1, 2)
        shutil.rmtree(c.folder(0) + "/ledger")
        c.faults(outage=False)
        c.start(0)
        objects = lambda: set(glob.glob(c.dir + "/store/b/*data%2F*"))
        before, away = objects(), {}

        def take_away():
            wait(lambda: objects() - before, 60)
            while "forced new voters" not in open(c.dir + "/node0.log").read():
                time.sleep(0.005)  # the copy has been read back
            for path in objects() - before:
                away[path] = open(path, "rb").read()
                os.unlink(path)

        if not CONTROL:
            threading.Thread(target=take_away, daemon=True).start()
        c.accept_loss()
        first = c.texts(key, 30)
        damaged = c.must("GET", "/v1/admin/status", ADMIN)["teams"]["a"]["damaged_objects"]
        if not CONTROL and not damaged:
            continue
        for path, data in away.items():
            open(path, "wb").write(data)
        whole = {n: "new" for n in range(1, 21)}
        mended = wait(lambda: c.texts(key) == whole, 60)
        told = dict(collections.Counter(first.values())) if isinstance(first, dict) else first[0]
        verdict(
            isinstance(first, dict) and first != whole or not mended,
            f'20 spans were acknowledged as "new", and a search gives {told}; once the objects are back, all stand: {mended}',
        )
untested("the objects were replayed before they were damaged")

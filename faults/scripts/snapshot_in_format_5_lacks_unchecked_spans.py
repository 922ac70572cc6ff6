"""Promised (docs/promises.md): a search finds every span that was acknowledged before its snapshot.

In a cluster of format 5, founded by release 0.3.0 (FORMAT_5), a span waits in the lost and found for a missing
segment. A search of other times gives a snapshot. The segment is put back, and the span is saved.

Goes wrong: a search `at` that snapshot gets a 200 without it.

CONTROL=1 has format 6.
"""

import glob
import os
import shutil
import time

from rigs.base import NOW, E, untested, verdict
from rigs.recovery import CONTROL, SECOND, Site, version

c = Site(1, 1, flags=["--ledger-groups", 1, "--memory-cache", 0, "--seal-after", "60s"])
new, old = c.bin, E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")
c.bin = new if CONTROL else old
with c:
    key, early = c.team("a"), NOW - 86400 * SECOND
    c.save(key, [version(1, "old", start=early), version(2, os.urandom(9000).hex(), start=early + 1000)])
    c.flushed()
    segment = max(glob.glob(c.dir + "/store/b/*data%2F*"), key=os.path.getsize)
    c.faults(outage=True)
    c.save(key, [version(3, "added", start=early + 5), version(4, "recent")])
    time.sleep(0.5)
    c.kill(0)
    c.faults(outage=False)
    for folder in ("ledger", "cache"):
        shutil.rmtree(f"{c.folder(0)}/{folder}", ignore_errors=True)
    os.rename(segment, f"{c.dir}/segment")
    c.bin = new
    c.start(0)
    c.accept_loss()
    snapshot = c.must("POST", "/v1/search", key, {"start": str(NOW)})["snapshot"]
    os.rename(f"{c.dir}/segment", segment)
    if not isinstance(now := c.texts(key, 60), dict) or 3 not in now:
        untested("the span was not replayed")
    then = c.texts(key, at=snapshot)
    verdict(isinstance(then, dict) and 3 not in then, f"a search at the snapshot gets {str(then)[:20]} ...")

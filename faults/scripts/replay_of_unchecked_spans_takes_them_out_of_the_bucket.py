"""Promised (docs/recovery.md): "`backup` and `restore` keep" listed spans, and `accept-loss` copies them to the bucket
so that a second loss can replay them. An update and a new span wait in the lost and found for a missing segment. It is
put back, and the cluster saves them by itself. Before their seal the last node is lost too, and the bucket is restored.

What goes wrong: they neither stand nor are listed, though the rest of their request stands.

CONTROL=1: the segment stays, so they are replayed at once. They are just as unsealed.
"""

import glob
import os
import shutil
import time

from rigs.base import NOW, untested, verdict
from rigs.recovery import CONTROL, SECOND, Site, version

with Site(flags=["--ledger-groups", 1, "--memory-cache", 0, "--seal-after", "60s"]) as c:
    key, early = c.team("a"), NOW - 86400 * SECOND
    c.save(key, [version(1, "old", start=early), version(2, os.urandom(9000).hex(), start=early + 1000)])
    c.flushed()
    segment = max(glob.glob(c.dir + "/store/b/*data%2F*"), key=os.path.getsize)
    c.faults(outage=True)
    c.save(key, [version(1, "new", start=early), version(3, "added", start=early + 5), version(4, "recent")])
    time.sleep(0.5)
    c.kill(0, 1, 2)
    c.faults(outage=False)
    for folder in ("ledger", "cache"):
        shutil.rmtree(f"{c.folder(0)}/{folder}", ignore_errors=True)
    content = open(segment, "rb").read()
    if not CONTROL:
        os.unlink(segment)
    c.start(0)
    c.accept_loss()
    if not CONTROL and len(c.listed("a")[0]) != 2:
        untested("no spans are unchecked")
    if not CONTROL:
        c.flush()
        time.sleep(3)
        open(segment, "wb").write(content)
    if not isinstance(c.texts(key, 60), dict):
        untested("the spans were not replayed")
    time.sleep(7)  # for a checkpoint
    c.kill(0)
    c.wipe(0, 1, 2)
    code, said = c.cli("restore", "--store-url", c.bucket, "--yes")
    c.start(0, 1, 2)
    if code or not c.ready():
        untested(f"the restore failed: {said}")
    got, (spans, _) = c.texts(key), c.listed("a")
    texts = [got.get(n) for n in (1, 3, 4)]
    verdict(texts != ["new", "added", "recent"] and len(spans) < 2, f"{texts} stand, and {len(spans)} are listed")

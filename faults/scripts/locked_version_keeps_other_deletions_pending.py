"""Promised (docs/promises.md): `deletions_pending` counts the traces that may still be in the bucket.

In a bucket with versioning, two segments are merged away, and the store refuses to delete their old versions, as
Object Lock does. A trace that is only in later objects is then deleted.

Goes wrong: its text leaves every version, and its deletion stays pending.

CONTROL=1 locks nothing.
"""

import time

from rigs.backups import Lab, Nodes, Proxy, Store, plain, s3_error
from rigs.base import CONTROL, span, untested, verdict, wait
from rigs.upkeep import canary, delete, holding, info

with Lab() as lab:
    store, locked = Store(lab, "--versioning"), []

    def hook(method, path, *_):
        if not CONTROL and method == "DELETE" and "versionId" in path and any(name in path for name in locked):
            return s3_error(403, "AccessDenied")

    c = Nodes(lab, Proxy(lab, store.port, hook).url + "/b", 1)
    key = c.team("a")
    for first in 0, 20:
        c.put(key, plain(first, 20))
        c.flush()
    locked += [path[-32:] for path in store.files("b")]
    c.compact()
    word = canary()
    c.put(key, [span(99, 99, {"t": word})])
    c.flush()
    assert holding(store.dir, [word])
    delete(c, key, 99)
    if not wait(lambda: time.sleep(1) or not holding(store.dir, [word]), 80):
        untested("the text stays in the bucket")
    done = wait(lambda: not info(c, "a")["deletions_pending"], 40)
    verdict(not done, f"the text is gone, and the deletion is {'done' if done else 'still pending 40 s later'}")

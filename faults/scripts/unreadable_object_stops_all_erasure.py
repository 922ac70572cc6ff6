"""Promised (docs/promises.md): a deleted trace leaves the bucket within `--seal-after` plus a minute. "A segment that
is damaged, or whose rewrite fails, keeps only the deletions of its own traces pending." A damaged directory is made
again (docs/failures.md).

Two teams each have an old segment and a sound one. One bit decays, in the old segment of one team and in its
directory for the other. The store notices, and breaks those reads off, as MinIO does (MINIO=path/to/minio uses the
real one). The first team deletes a trace of its old segment. Then each deletes a trace that is only in its sound
segment.

Goes wrong: that text never leaves the bucket, and nor does that of any later deletion. Only a 404 or a wrong
checksum counts as damage, and the purge repeats any other failed read for ever. CONTROL=1: the store sends the
decayed bytes.
"""

import os
import signal
import time

from rigs.backups import Lab, Nodes, plain
from rigs.base import CONTROL, E, now, span, untested, verdict, wait
from rigs.upkeep import Rotting, canary, delete, holding, info, restart_cold

if CONTROL:
    os.environ.pop("MINIO", None)
with Lab() as lab:
    store = Rotting(lab)
    c = Nodes(lab, store.url, flags=["--seal-after", "5s"])
    teams = ["segment", "directory"]
    keys, secret, old = {t: c.team(t) for t in teams}, {canary(): t for t in teams}, {}
    for word, t in secret.items():
        old[t] = store.seal(c, keys[t], plain(0, 100))[t == "directory"]
        store.seal(c, keys[t], [span(777, 1, {"text": word})] + plain(1000, 100))
    if len(holding(store.dir, secret)) < 2:
        untested("the scan does not see the text")
    c.stop(how=signal.SIGTERM)
    [store.rot(key, not CONTROL) for key in old.values()]
    restart_cold(c)
    delete(c, keys["segment"], 1)
    time.sleep(8)
    began = now()
    [delete(c, key, 777) for key in keys.values()]
    wait(lambda: time.sleep(2) or not holding(store.dir, secret), 80)
    left = sorted(secret[word] for word in holding(store.dir, secret))
    if not (store.asked or store.minio or CONTROL):
        untested("the decayed objects were never read")
    said = {t: (info(c, t)["deletions_pending"], len(info(c, t)["damaged_objects"])) for t in teams}
    if E("LOGS"):
        print(c.logs())
    verdict(
        left,
        f"after {now() - began:.0f} s (65 are promised), deleted text is in the sound segments of the teams with a decayed {left}; (deletions pending, damaged objects): {said}",
    )

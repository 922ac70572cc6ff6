"""Promised (docs/promises.md): "`accept-loss` destroys no span that a remaining node holds: it saves it, or lists it."
docs/recovery.md: of a batch behind a damaged one, "what can be read of it is kept raw, and the list names that
object". It also ends in a cluster that works. Three nodes acknowledge 20 requests. The power fails, and two nodes
are lost. In the third's journal one bit of request 3 is wrong. It starts, and `accept-loss` is run.

What goes wrong: the 17 sound requests after it are given up as held by nobody. They are not saved, not listed and
not kept raw, and the journal erases them.

CONTROL=1: no bit is changed.
"""

import os
import random
import time

from rigs.base import untested, verdict
from rigs.recovery import CONTROL, Site, version

with Site() as c:
    key = c.team("a")
    c.flushed()
    traces = {n: random.getrandbits(128) for n in range(1, 21)}
    for n, own in traces.items():
        c.save(key, [version(n, os.urandom(20).hex(), trace=own)])
    time.sleep(1)
    c.kill(0, 1, 2)
    if not CONTROL and not c.rot(0, traces[3].to_bytes(16, "big")):
        untested("the record was not found")
    c.start(0)
    print(c.accept_loss().splitlines()[-1])
    got = c.texts(key)
    if not isinstance(got, dict):
        verdict(True, f"30 s after accept-loss a search gets {got}; flush {c.flush()}")
    spans, raw = c.listed("a")
    records = sum(r["entries"] for r in raw)
    verdict(
        len(got) + len(spans) + records < 19,
        f"of 19 sound requests on the remaining node, {len(got)} stand, {len(spans)} are listed and {records} are kept raw",
    )

"""Promised (docs/recovery.md): `accept-loss` keeps the unsealed spans that a remaining node holds.

A cluster of format 5, founded by release 0.3.0 (FORMAT_5), keeps its ledger's majority and one holder. There one
record is rotten, and an acknowledged update lies behind it.

Goes wrong: the update is only listed, and the old version stands.

CONTROL=1 has format 6.
"""

import os
import random
import time

from rigs.base import E, untested, verdict
from rigs.recovery import CONTROL, HOLDING, VOTING, Site, version

flags = ["--ledger-groups", 1, "--replicas", 3, "--seal-after", "10min"]
c = Site(6, 3, own=lambda i: VOTING if i < 3 else HOLDING, flags=flags)
new, old = c.bin, E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")
c.bin = new if CONTROL else old
with c:
    key, rotten = c.team("a"), random.getrandbits(128)
    time.sleep(3)
    for spans in [version(1, "before")], [version(2, os.urandom(20).hex(), trace=rotten)], [version(1, "update")]:
        c.save(key, spans, node=3)
    time.sleep(1)
    c.kill(*range(6))
    if not c.rot(3, rotten.to_bytes(16, "big")):
        untested("the record was not found")
    c.bin = new
    c.start(0, 1, 2, 3)
    time.sleep(5)
    c.accept_loss()
    if not isinstance(got := c.texts(key), dict):
        untested(f"a search gets {got}")
    verdict(got.get(1) != "update", f"the version that stands is {got.get(1)!r}")

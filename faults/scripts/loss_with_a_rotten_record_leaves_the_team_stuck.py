"""Promised (docs/internals/safety.md): `accept-loss` "ends in a cluster that works".
docs/internals/recovery-cases.md: of a batch that is
damaged on every remaining holder, "what can be read of it is kept raw, and the list names that object", also "if a
remaining log has its commit". Three nodes. 5 spans are flushed, and 20 more requests are acknowledged. One bit of
request 3 rots in the journal of a node that runs on. The other two are lost, and `accept-loss` is run, twice.

What goes wrong: it reports no loss. Afterwards the team's searches and all flushes get a 503 for good.

CONTROL=1: no bit is changed.
"""

import os
import random
import time

from rigs.base import untested, verdict
from rigs.recovery import ADMIN, CONTROL, Site, version

with Site() as c:
    key = c.team("a")
    c.save(key, [version(n, "flushed") for n in range(101, 106)])
    c.flushed()
    traces = {n: random.getrandbits(128) for n in range(1, 21)}
    for n, own in traces.items():
        c.save(key, [version(n, os.urandom(20).hex(), trace=own)])
    time.sleep(2)
    left, *lost = sorted(range(3), key=lambda i: c.metric(i, "tail_bytes"))
    c.kill(*lost)
    if not CONTROL and not c.rot(left, traces[3].to_bytes(16, "big")):
        untested("the record was not found")
    for _ in 1, 2:
        print(c.accept_loss().splitlines()[-1])
        got = c.texts(key, 25)
        if isinstance(got, dict):
            break
    flush = c.ask("POST", "/v1/admin/flush", ADMIN, {}, secs=5)[:2]
    verdict(
        not isinstance(got, dict) or flush[0] != 200,
        f"a search gets {len(got) if isinstance(got, dict) else got}; a flush gets {flush}; listed: {c.listed('a')}",
    )

"""Promised (docs/changing.md): on SIGTERM "a voter records in the bucket that its folder is current", and after such a
clean stop "a majority of each group serves without the rest".

The bucket takes 350 ms (LATENCY) for each request. Three nodes get SIGTERM, and two are started again.

Goes wrong: the record now takes five requests in turn, and has 1.5 s. No stop is clean, and the two wait for the third.

CONTROL=1 has a bucket of 100 ms.
"""

import signal
import time
from pathlib import Path

from rigs.backups import Lab, Nodes, Store, plain
from rigs.base import CONTROL, E, call, verdict, wait

with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, store.url + "/live", flags=["--ledger-groups", 1])
    key = c.team("a")
    c.put(key, plain(0, 10))
    c.flush()
    store.faults(latency_ms="100" if CONTROL else E("LATENCY", "350"))
    time.sleep(2)
    c.stop(how=signal.SIGTERM)
    unclean = sum("not recorded" in Path(c.dir, f"node{i}.log").read_text() for i in range(3))
    c.start(0, 1)
    serves = wait(lambda: call(c.ports[0], "POST", "/v1/search", key, {"q": ""})[0] == 200, 40)
    verdict(not serves, f"{unclean} of 3 stops were not recorded; two nodes serve: {serves}")

"""Promised (docs/promises.md): if all clocks went wrong during a stop, what the cutoff passes "is only hidden", and once
they are put right "what had not really expired is back". `accept-loss` "destroys no span that a remaining node holds".

A node loses its ledger, and starts with a date 40 days ahead. `accept-loss` copies its spans to the lost and found. The
store takes 100 ms a request. Seconds later the date is put right.

Goes wrong: the spans whose replay came after the cutoff had caught up neither stand nor are listed.

CONTROL=1 starts with the right date. It needs libfaketime.
"""

import shutil
import time

from rigs.backups import Lab, Nodes, Store, plain
from rigs.base import CONTROL, untested, verdict, wait
from rigs.dates import shared_date


def listed():
    return c.admin("GET", "/teams/a/lost-and-found")["spans"]


with Lab() as lab:
    date = shared_date(lab)
    store = Store(lab)
    c = Nodes(lab, store.url + "/live", 1, flags=["--ledger-groups", 1])
    key = c.team("a")
    c.admin("PUT", "/teams/a/retention", {"seconds": 30 * 86400})
    c.put(key, plain(60_000, 1, "zqsealed"))
    c.flush()
    assert c.count(key) == 1
    store.faults(outage=True)
    for first in range(0, 60_000, 1000):
        c.put(key, plain(first, 1000))
    c.stop()
    store.faults(outage=False, latency_ms="100")
    shutil.rmtree(c.dir + "/n0/ledger")
    date("+0" if CONTROL else "+40d")
    c.start()
    time.sleep(4)
    status, said = lab.cli("accept-loss", "--yes", "--url", c.url)
    assert status == 0, said
    c.count(key)
    time.sleep(3)
    date("+0")
    wait(lambda: c.count(key, "zqsealed"), 40) or untested("the sealed span did not come back")
    wait(lambda: c.count(key) == 60_001, 10)
    standing = c.count(key) - 1
    verdict(standing < 60_000 and not listed(), f"{standing} of 60000 spans stand, and {len(listed())} are listed")

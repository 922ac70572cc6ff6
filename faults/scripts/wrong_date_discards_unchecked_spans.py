"""Promised (docs/promises.md): if all clocks went wrong during a stop, what the cutoff passes "is only hidden", and once
they are put right "what had not really expired is back". `accept-loss` "destroys no span that a remaining node holds".

An acknowledged update and a new span wait in the lost and found for a missing segment. The cluster is restarted with a
date 40 days ahead. Seconds later the date is put right, and the segment is put back.

Goes wrong: both were discarded meanwhile. They neither stand nor are listed, and the old version is back.

CONTROL=1 restarts with the right date. It needs libfaketime.
"""

import os
import shutil
import time
from pathlib import Path

from rigs.backups import Lab, Nodes, Store
from rigs.base import CONTROL, span, untested, verdict, wait
from rigs.dates import shared_date


def listed():
    return c.admin("GET", "/teams/a/lost-and-found")["spans"]


with Lab() as lab:
    date = shared_date(lab)
    store = Store(lab)
    c = Nodes(lab, store.url + "/live", 1, flags=["--ledger-groups", 1])
    key = c.team("a")
    c.admin("PUT", "/teams/a/retention", {"seconds": 30 * 86400})
    c.put(key, [span(1, 1, {"text": "old"}), span(3, 3, {"text": "sealed"})])
    c.flush()
    assert c.count(key, "old") == 1
    store.faults(outage=True)
    c.put(key, [span(1, 1, {"text": "new"}), span(2, 2, {"text": "new"})])
    c.stop()
    store.faults(outage=False)
    for folder in ("ledger", "cache"):
        shutil.rmtree(f"{c.dir}/n0/{folder}")
    objects = {file: Path(file).read_bytes() for file in store.files("live")}
    [os.unlink(file) for file in objects]
    c.start()
    time.sleep(4)
    status, said = lab.cli("accept-loss", "--yes", "--url", c.url)
    assert status == 0 and len(listed()) == 2, said
    c.stop()
    date("+0" if CONTROL else "+40d")
    c.start()
    assert c.ready()
    if not CONTROL and not wait(lambda: not listed(), 10):
        untested("the date hid nothing")
    time.sleep(7)
    date("+0")
    [Path(file).write_bytes(content) for file, content in objects.items()]
    wait(lambda: c.count(key, "sealed") == 1, 40) or untested("the sealed span did not come back")
    wait(lambda: c.count(key, "new") == 2, 10)
    new = c.count(key, "new")
    verdict(new + len(listed()) < 2, f"of 2 acknowledged spans {new} stand, and {len(listed())} are listed")

"""Promised (docs/sending-traces.md): a span past the retention is rejected, and the rest of its request is saved.
journal/bugs/bug-591 names only flushes as the cost of a lost segment that has expired in a stop.

A segment is lost, and expires while the cluster is stopped. The date is right. A client sends one of its spans again,
beside a new one.

Goes wrong: for up to a day the whole request gets a 503, and `backup` makes no backup of any team.

CONTROL=1 keeps the segment. It needs libfaketime.
"""

import os
import shutil
import time

from rigs.backups import Lab, Nodes, Store, plain
from rigs.base import CONTROL, request, span, verdict
from rigs.dates import shared_date

with Lab() as lab:
    date = shared_date(lab)
    store = Store(lab)
    c = Nodes(lab, store.url + "/live", 1, flags=["--ledger-groups", 1])
    key = c.team("a")
    c.admin("PUT", "/teams/a/retention", {"seconds": 30 * 86400})
    c.put(key, plain(0, 100))
    c.flush()
    assert c.count(key) == 100
    c.stop()
    shutil.rmtree(c.dir + "/n0/cache")
    if not CONTROL:
        [os.unlink(file) for file in store.files("live")]
    date("+40d")
    c.start()
    assert c.ready() and c.count(key) == 0
    spans = [span(1, 1), span(900, 1, start=time.time_ns() + 40 * 86400 * 10**9)]
    write = c.ask("POST", "/v1/traces", key, request(spans), tries=50)[0]
    backup = lab.cli("backup", "--store-url", store.url + "/live", "--to", store.url + "/copy", "--url", c.url)[0]
    verdict(write != 200 or backup, f"the write got {write}, and the backup ended with status {backup}")

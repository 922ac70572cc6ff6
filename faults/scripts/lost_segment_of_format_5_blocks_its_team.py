"""Promised (docs/promises.md): a request gets a 503 only without data that it needs, and annotations expire as spans do.

Release 0.3.0 (FORMAT_5) seals some annotations. Their segment is lost, the cluster is upgraded, and they all expire.

Went wrong: the list of annotations is still refused.

CONTROL=1 seals and loses them after the upgrade.
"""

import os
import shutil
import time

from rigs.backups import BIN, Lab, Nodes, Store
from rigs.base import CONTROL, E, untested, verdict, wait


def annotate_and_lose():
    c.must("POST", "/v1/annotations", key, {"annotations": [{"trace_id": f"{1:032x}", "name": "n", "value": 1}]})
    c.flush()
    c.stop()
    [os.unlink(path) for path in store.files("live")]
    shutil.rmtree(f"{c.dir}/n0/cache")
    c.start()
    assert c.ready()


with Lab() as lab:
    store, old = Store(lab), E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")
    c = Nodes(lab, store.url + "/live", 1, bin=old, flags=["--ledger-groups", 1])
    key = c.team("a")
    CONTROL or annotate_and_lose()
    c.stop()
    c.bin = BIN
    c.start()
    assert c.ready() and lab.cli("upgrade", "--yes", "--url", c.url)[0] == 0
    CONTROL and annotate_and_lose()
    c.admin("PUT", "/teams/a/retention", {"seconds": 1})
    time.sleep(5)
    wait(lambda: c.ask("GET", "/v1/annotations", key, tries=1)[0] == 200, 10)
    status = c.ask("GET", "/v1/annotations", key, tries=1)[0]
    verdict(status != 200, f"after all of the lost segment has expired, the list gets a {status}")

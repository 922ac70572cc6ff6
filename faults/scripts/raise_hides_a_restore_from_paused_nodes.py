"""Promised (docs/recovery.md): a node that comes back after a restore "looks at the bucket before it acknowledges or
answers anything". An earlier release can't read a bucket of a later format, and may take it for an outage.

A cluster of format 6 is paused. Its bucket is restored, and the new cluster is asked to raise its format.

Goes wrong: it does so while the old node can still wake.

CONTROL=1 kills the old node first.
"""

import shutil
import signal
from pathlib import Path

from rigs.backups import ADMIN, Lab, Nodes, Store
from rigs.base import CONTROL, PORT, verdict


def restored():
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    return Nodes(lab, bucket, 1)


with Lab() as lab:
    shutil.copytree(Path(__file__).parents[1] / "samples/changed-v5/backup", f"{lab.dir}/store{PORT}/live")
    bucket = Store(lab).url + "/live"
    old = restored()
    old.flush()
    old.procs[0].send_signal(signal.SIGSTOP)
    new = restored()
    assert new.admin("GET", "/status")["format"] == 6
    early = None if CONTROL else new.ask("POST", "/v1/admin/upgrade", ADMIN, {"format": 7})[0]
    old.stop()
    new.admin("POST", "/upgrade", {"format": 7})
    verdict(early == 200, f"while the old node is paused, the upgrade gets a {early}")

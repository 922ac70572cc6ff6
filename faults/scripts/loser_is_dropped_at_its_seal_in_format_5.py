"""Promised (docs/recovery.md): a span whose replacement was lost comes back as it was before.

In a cluster of format 5, a span's running version is acknowledged after its finished one, and in an extent that is
sealed first. The node is lost before the other is sealed, and the bucket is restored.

Goes wrong: the span neither stands nor is listed.

CONTROL=1 raises the format first.
"""

import shutil
import time
from pathlib import Path

from rigs.backups import Lab, Nodes, Store
from rigs.base import CONTROL, PORT, span, untested, verdict, wait
from rigs.upkeep import info


def restored():
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    return Nodes(lab, bucket, 1, flags=["--seal-after", "15s"])


with Lab() as lab:
    shutil.copytree(Path(__file__).parents[1] / "samples/changed-v5/backup", f"{lab.dir}/store{PORT}/live")
    bucket = Store(lab).url + "/live"
    old = restored()
    if CONTROL:
        assert lab.cli("upgrade", "--yes", "--url", old.url)[0] == 0
    key, start = old.team("late"), time.time_ns()
    old.put(key, [span(2, 2, {"text": "beside"})])
    time.sleep(10)
    # So large a span has an extent of its own.
    old.put(key, [span(1, 1, {"text": "finished", "more": "x " * 10**6}, start=start, end=start + 2000)])
    old.put(key, [span(1, 1, {"text": "running"}, start=start, end=start + 1000)])
    assert wait(lambda: info(old, "late")["segments"], 30)
    # A revocation returns once a checkpoint has it, and seals nothing.
    spare = old.admin("POST", "/teams/late/keys", {"scope": "read"})
    old.admin("DELETE", f"/teams/late/keys/{spare['id']}")
    old.stop()
    new = restored()
    if new.count(key, "finished") or not new.count(key, "beside"):
        untested("the bucket does not have just the first seal")
    verdict(not new.count(key, "running") and not info(new, "late")["lost_and_found"], "neither version is there")

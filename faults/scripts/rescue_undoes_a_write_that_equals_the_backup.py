"""Promised (docs/recovery.md): "What clients have sent the new cluster since its restore is kept" by the rescue.

A bucket of format 5 is restored. A client sends a span again as it is in the backup, and the rescue then brings the old
nodes' version of it.

Goes wrong: that older write replaces the client's.

CONTROL=1 raises the format first.
"""

import shutil
import time
from pathlib import Path

from rigs.backups import Lab, Nodes, Store
from rigs.base import CONTROL, PORT, request, span, verdict


def restored():
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    return Nodes(lab, bucket, 1)


with Lab() as lab:
    shutil.copytree(Path(__file__).parents[1] / "samples/changed-v5/backup", f"{lab.dir}/store{PORT}/live")
    bucket = Store(lab).url + "/live"
    old = restored()
    key = old.team("rescued")
    old.put(key, [span(1, 1, {"text": "right"})])
    old.flush()
    old.stop()
    new = restored()
    if CONTROL:
        assert lab.cli("upgrade", "--yes", "--url", new.url)[0] == 0
    time.sleep(2)
    new.put(key, [span(1, 1, {"text": "right"})])
    file = Path(lab.dir, "unsealed")
    file.write_bytes(request([span(1, 1, {"text": "mistake"})]))
    status, said = lab.cli("import", file, "--keep", "since-restore", "--url", new.url, "--key", key)
    assert status == 0, said
    verdict(new.count(key, "right") != 1, f"{new.count(key, 'mistake')} of the old nodes' versions stand")

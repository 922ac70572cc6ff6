"""Promised (docs/recovery.md): a restore brings back what was flushed, and `--without-damaged` gives something up.

In a cluster of format 5, the upload of a checkpoint arrives damaged, and its leader dies before it has seen that. The
checkpoint before is whole, and has all that was flushed.

Goes wrong: `restore` is refused without `--without-damaged`.

CONTROL=1 raises the format first.
"""

import re
import shutil

from rigs.backups import Lab, Nodes, Store, decay, plain
from rigs.base import verdict
from rigs.formats import in_format_5

with Lab() as lab:
    store = Store(lab)
    bucket = store.url + "/live"
    c = in_format_5(lab, bucket)
    key = c.team("a")
    c.put(key, plain(0, 10))
    c.flush()
    c.stop()
    store.proc.kill()
    store.proc.wait()
    whole = max(file for file in store.files("live", "named/") if "checkpoints" in file)
    damaged = re.sub(r"\d{20}$", lambda number: f"{int(number[0]) + 1:020}", whole)
    decay(shutil.copy(whole, damaged))
    # A store reads its folder as it starts.
    lab.next = store.port
    Store(lab)
    restore = ["restore", "--store-url", bucket, "--yes"]
    is_refused, said = lab.cli(*restore)
    if is_refused:
        assert "group 0 is corrupt" in said, said
        assert lab.cli(*restore, "--without-damaged")[0] == 0
    assert Nodes(lab, bucket, 1).count(key) == 10, "spans were lost"
    verdict(is_refused, f"nothing was lost, and restore said: {said.splitlines()[-1]}")

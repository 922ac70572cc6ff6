"""Promised (docs/recovery.md): until the restored cluster has formed, "nothing of the old cluster is changed ... and
`restore --undo` takes all of this back".

This build's `restore --yes` and `restore --undo` are run on a bucket that release 0.2.0 wrote. That release starts
only if the first byte of `charter`, the bucket's format, is at most 4.

Goes wrong: the undo says that the old nodes can start, but leaves a later format there.

CONTROL=1 makes only a dry run.
"""

import shutil
from pathlib import Path

from rigs.backups import Lab, Store
from rigs.base import CONTROL, PORT, verdict

with Lab() as lab:
    bucket = Path(f"{lab.dir}/store{PORT}/live")
    shutil.copytree(Path(__file__).parents[1] / "samples/changed-v4/bucket", bucket)
    store = Store(lab)
    for step in [[]] if CONTROL else [["--yes"], ["--undo"]]:
        status, said = lab.cli("restore", "--store-url", store.url + "/live", *step)
        assert CONTROL or status == 0, said
    left = (bucket / "named%2Fcharter").read_bytes()[0]
    verdict(left != 4, f"the bucket is left in format {left}")

"""Promised (docs/teams.md, bug 448): `team retention` asks before it removes anything.

The bucket is emptied. As docs/recovery.md says, the old node keeps running, and a backup is restored beside it. The
operator's list of URLs has both, as in bug 442.

Goes wrong: the old node answers the preview, and the change goes to the new cluster. So the command erases
its spans without `--yes`.

CONTROL=1 names only the new cluster.
"""

import os

from rigs.backups import Lab, Nodes, Store
from rigs.base import CONTROL, NOW, span, verdict, wait

with Lab() as lab:
    store = Store(lab)
    live, backup = store.url + "/live", store.url + "/backup"
    old = Nodes(lab, live, 1, flags=["--ledger-groups", 1])
    key = old.team("a")
    assert lab.cli("backup", "--store-url", live, "--to", backup, "--url", old.url)[0] == 0
    for file in store.files("live", ""):
        os.remove(file)
    assert lab.cli("restore", "--store-url", backup, "--yes")[0] == 0
    new = Nodes(lab, backup, 1)
    new.put(key, [span(1, 1, start=NOW - 7200 * 10**9)])
    assert wait(lambda: not old.is_ready(), 20)
    status, said = lab.cli("team", "retention", "a", "1h", "--url", new.url if CONTROL else f"{old.url},{new.url}")
    left = new.count(key)
    verdict(left != 1, f"{left} of 1 spans are left; the command exits with {status}: {said}")

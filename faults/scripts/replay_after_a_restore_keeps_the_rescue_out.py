"""Promised (docs/recovery.md): the rescue "moves every span ... that only the old nodes hold", and keeps only "what
clients have sent the new cluster since its restore".

`accept-loss` saves a span from the lost and found. A client updates it. Before the bucket has a checkpoint in which that
replay is final, the cluster is restored, and its unsealed spans are moved.

Goes wrong: the restored cluster replays the old version once more, and takes that copy for a client's. The rescue drops
the acknowledged update, with status 0.

CONTROL=1 waits until the replay is final.
"""

import shutil
import subprocess
import time

from rigs.backups import BIN, Lab, Nodes, Store
from rigs.base import CONTROL, span, verdict


def run(*args):
    status, said = lab.cli(*args)
    assert status == 0, said
    return said


with Lab() as lab:
    store = Store(lab)
    bucket = store.url + "/live"
    old = Nodes(lab, bucket, 1, flags=["--ledger-groups", 1])
    key, _ = old.team("a"), old.team("other")
    old.flush()
    store.faults(outage=True)
    old.put(key, [span(1, 1, {"text": "old"})])
    old.stop()
    store.faults(outage=False)
    shutil.rmtree(old.dir + "/n0/ledger")
    old.start()
    time.sleep(4)
    run("accept-loss", "--yes", "--url", old.url)
    assert old.count(key, "old") == 1
    old.admin("DELETE", "/teams/other")  # for a checkpoint, which otherwise comes every 5 s
    if CONTROL:
        old.flush()
        time.sleep(3)
        old.flush()
    store.faults(outage=True)
    old.put(key, [span(1, 1, {"text": "new"})])
    old.stop()
    store.faults(outage=False)
    run("restore", "--store-url", bucket, "--yes")
    new = Nodes(lab, bucket, 1)
    assert new.count(key, "old") == 1
    old.start()
    time.sleep(3)
    with open(lab.dir + "/unsealed.json", "w") as file:
        subprocess.run([BIN, "export", "--unsealed", "--url", old.url, "--key", key], stdout=file, check=True)
    run("import", "unsealed.json", "--keep", "since-restore", "--url", new.url, "--key", key)
    verdict(new.count(key, "new") != 1, f"after the rescue {new.count(key, 'new')} of 1 updates stand")

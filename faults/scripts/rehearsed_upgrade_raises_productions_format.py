"""Promised (docs/upgrades.md): a new release writes the cluster's format "until you raise it", and until then one can go
back. Also (docs/recovery.md): after a drill on a copy, "the original's nodes don't hear the drill's".

The upgrade is rehearsed on a copy of the bucket, while production is out of reach. Later that copy is restored.

Goes wrong: `restore` calls the copy's founders, which are production's nodes, in format 7. They take that on, and store it
in their folders and their bucket. Nobody has run `upgrade` there, and 0.4.0 can never start again.

WAY=newcomer starts a new node on the copy with production's seeds instead, and WAY=url starts production's node once with
the copy's URL. CONTROL=1 does not raise the copy.
"""

import shutil
import signal
import time
from pathlib import Path

from rigs.backups import Lab, Nodes, Store
from rigs.base import CONTROL, PORT, E, verdict


def run(*args):
    status, said = lab.cli(*args, "--yes")
    assert status == 0, said


def restart(url):
    live.stop(how=signal.SIGTERM)
    live.store_url = url
    live.start()


with Lab() as lab:
    shutil.copytree(Path(__file__).parents[1] / "samples/changed-v5/backup", f"{lab.dir}/store{PORT}/live")
    store = Store(lab)
    bucket, copy = store.url + "/live", store.url + "/copy"
    run("restore", "--store-url", bucket)
    live = Nodes(lab, bucket)
    live.flush()
    live.stop(how=signal.SIGTERM)

    shutil.copytree(store.dir + "/live", store.dir + "/copy")
    drill = Nodes(lab, copy, 1, start=False)
    drill.start()
    time.sleep(4)
    run("accept-loss", "--url", drill.url)
    if not CONTROL:
        run("upgrade", "--url", drill.url)
        if drill.admin("GET", "/status")["format"] != 7:
            verdict(True, "`upgrade` right after `accept-loss` exits with 0, and raises nothing")
    assert drill.ready()
    drill.stop()

    live.start()
    assert live.ready() and live.admin("GET", "/status")["format"] == 6
    if E("WAY") == "url":
        live.stop(0)
        live.store_url = copy
        live.start(0)
    elif E("WAY") == "newcomer":
        newcomer = Nodes(lab, copy, 3, start=False)
        newcomer.ports[1:] = live.ports[1:]
        newcomer.start(0)
    else:
        run("restore", "--store-url", copy)
    time.sleep(5)
    restart(bucket)
    assert live.ready()
    said, stored = live.admin("GET", "/status")["format"], Path(store.dir, "live/named%2Fcharter").read_bytes()[0]
    verdict((said, stored) != (6, 6), f"production was never raised; it has format {said}, and its bucket {stored}")

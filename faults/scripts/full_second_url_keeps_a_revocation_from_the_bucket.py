"""Promised (docs/recovery.md): a deleted team or a revoked key stays so through `accept-loss` and `restore`.

The first URL, which has the checkpoints, works throughout. The second is full, and says so with a 507, as MinIO does.

Goes wrong: a new leader tries its note there for half a minute, and stores no checkpoint meanwhile. A team's deletion is
refused for that long, or is acknowledged without one and undone by a restore.

CONTROL=1 keeps the leader.
"""

import signal
import time

from rigs.backups import ADMIN, Lab, Nodes, Proxy, Store, plain, s3_error
from rigs.base import CONTROL, verdict

refused, notes = [], []


def hook(method, path, *_):
    if method in refused:
        notes.extend([path] * ("reached" in path))
        return s3_error(507, "XMinioStorageFull")


with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, f"{store.url}/first,{Proxy(lab, store.port, hook).url}/second", flags=["--ledger-groups", 1])
    keys = [c.team(f"t{n}") for n in range(12)]
    for key in keys:
        c.put(key, plain(0, 5))
    c.flush()
    refused.append("PUT")
    for node in [] if CONTROL else c.procs:
        if not notes:
            node.send_signal(signal.SIGSTOP)
            time.sleep(3)
            node.send_signal(signal.SIGCONT)
            time.sleep(6)
    assert c.ask("POST", "/v1/search", keys[0], {})[0] == 200
    status, reply, _ = c.ask("DELETE", "/v1/admin/teams/t0", ADMIN, tries=2)
    if status not in (200, 404):
        verdict(True, f"the deletion gets a {status}: {reply}")
    c.stop()
    refused.clear()
    status, said = lab.cli("restore", "--store-url", c.store_url, "--yes")
    assert status == 0, said
    reply = Nodes(lab, c.store_url, 1).ask("POST", "/v1/search", keys[0], {})[0]
    verdict(reply == 200, f"after the restore, the deleted team's key gets a {reply}")

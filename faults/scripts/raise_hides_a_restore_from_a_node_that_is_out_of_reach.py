"""Promised (docs/recovery.md): a node that comes back after a restore "looks at the bucket before it acknowledges or
answers anything".

A node of release 0.4.0 (LAST_RELEASE) is paused, and nothing answers at its peer address, as with a suspended machine.
Its bucket is restored, and the new cluster is raised. Then it wakes.

With 0.3.0 it went wrong: that takes the bucket for down, and acknowledges spans.

CONTROL=1 leaves out the raise.
"""

import signal
import time

from rigs.backups import Lab, Nodes, Store, plain
from rigs.base import CONTROL, E, request, untested, verdict

with Lab() as lab:
    bucket, binary = Store(lab).url + "/live", E("LAST_RELEASE") or untested("LAST_RELEASE names no binary of 0.4.0")
    old = Nodes(lab, bucket, 1, start=False)
    port, peer_port, unused = old.ports[0], old.ports[0] + 1, "127.0.0.2"
    place = ["--data-dir", f"{old.dir}/n0", "--store-url", bucket, "--port", port, "--peer-port", peer_port]
    name = ["--bind", "127.0.0.1", "--host", unused, "--seeds", f"{unused}:{peer_port}"]
    small = ["--cores", 2, "--memory-limit", "1GiB", "--disk-cache", 0, "--ledger-groups", 1]
    old.procs[0] = lab.spawn("old", [binary, "node", *place, *name, *small])
    assert old.ready()
    key = old.team("a")
    old.flush()
    old.procs[0].send_signal(signal.SIGSTOP)
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    new = Nodes(lab, bucket, 1)
    if not CONTROL:
        assert lab.cli("upgrade", "--yes", "--url", new.url)[0] == 0
    old.procs[0].send_signal(signal.SIGCONT)
    time.sleep(3)
    status = old.ask("POST", "/v1/traces", key, request(plain(0, 5)), tries=6)[0]
    verdict(status == 200, f"the old node answers a write with a {status}")

"""Promised (docs/failures.md): writes go on in an outage of the bucket, and a node that is started again gets ready.

Many teams are sealed just before an outage, so no checkpoint has those seals. One of five nodes falls silent, and
another is started again.

Goes wrong: its start waits for a call to the silent node for each of those seals, one after the other.

CONTROL=1: no node is silent.
"""

import signal
import threading
import time

from rigs.backups import Lab, Nodes, Proxy, Store, plain, s3_error
from rigs.base import CONTROL, call, now, untested, verdict, wait


def hook(method, path, *_):
    if down.is_set() or (method == "PUT" and "checkpoints" in path and held.is_set()):
        return s3_error(503, "SlowDown")


with Lab() as lab:
    held, down = threading.Event(), threading.Event()
    c = Nodes(
        lab, Proxy(lab, Store(lab).port, hook).url + "/live", 5, flags=["--ledger-groups", 1, "--seal-after", "2s"]
    )
    keys = [c.team(f"t{i}") for i in range(100)]
    c.flush()
    time.sleep(3)
    held.set()
    for key in keys:
        c.put(key, plain(0, 10))
    if not wait(lambda: all(team["segments"] for team in c.admin("GET", "/status")["teams"].values()), 30):
        untested("not all teams were sealed")
    down.set()
    time.sleep(21)
    if not CONTROL:
        c.procs[4].send_signal(signal.SIGSTOP)
    c.stop(0)
    time.sleep(4)
    began = now()
    c.start(0)
    wait(lambda: call(c.ports[0], "GET", "/readyz", "", timeout=5)[0] == 200, 20)
    status, said, _ = call(c.ports[0], "GET", "/readyz", "", timeout=5)
    verdict(status != 200, f"after {now() - began:.0f} s; /readyz got {status} {said}")

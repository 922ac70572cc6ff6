"""Promised (docs/changing.md): `tidewrack drain --zone` removes a zone, live or dead. "Only a restart of the node ends
it early, and the command then fails."

A zone of 80 nodes dies, and the six nodes of two other zones take its votes. Under writes, the operator drains that
zone.

What goes wrong: the nodes that hold no extent leave first. With over 64 departed members the roster forgets them,
and the command takes a member that is no longer listed for one that "has started again". It exits with 1, though no
node has started. CONTROL=1 has a zone of 40 nodes.
"""

import itertools
import threading
import time

from rigs.base import E, call, untested, verdict, wait
from rigs.members import ADMIN, Site

n = 6 + (40 if E("CONTROL") else 80)


class Large(Site):
    """The nodes of zone c have loopback addresses of their own, and share two port numbers."""

    def zone(s, i):
        return "ab"[i % 2] if i < 6 else "c"

    def api(s, i):
        return super().api(min(i, 6))

    def argv(s, i):
        return super().argv(i) + ([] if i < 6 else ["--host", f"127.0.2.{i}"])


with Large(6, "abc", flags=["--replace-after", "5s"]) as c:
    c.start(*range(6, n))
    listed = lambda: len((call(c.api(0), "GET", "/v1/admin/status", ADMIN)[1] or {}).get("nodes", []))
    if not wait(lambda: listed() == n, 60):
        untested("the zone did not join")
    c.port = lambda: c.api(0)
    keys, ids = [c.team(f"team{i}") for i in range(8)], itertools.count(1)

    def load(t):
        for _ in range(500):
            c.write(t % 6, keys[t], next(ids))
            time.sleep(0.3)

    for t in range(8):
        threading.Thread(target=load, args=(t,), daemon=True).start()
    time.sleep(5)
    c.kill(*range(6, n))
    time.sleep(20)
    rc, said = c.cli(0, "drain", "--zone", "c", timeout=90)
    time.sleep(3)
    verdict(rc != 0, f"drain exits with {rc}: {said}; 3 s later the status lists {listed()} nodes")

"""Promised (docs/api.md, Late requests): once a node has stood still for 0.5 s, no write that arrived until 2 s after
that replaces a span with the same end. docs/promises.md: of three nodes any one may pause.

Node 1 is paused for 3 s with its clocks, as a virtual machine is. libfaketime stands in for that. Once all are ready,
the same happens to node 2. Writes to it are given up behind a proxy, and node 0 acknowledges later versions.

Goes wrong: node 2's last reading of node 1 is from before both pauses, so that witness shows no gap. Since the fix of
bug 543 it overrules node 0. The abandoned versions replace the acknowledged ones.

CONTROL=1: node 1 is not paused.
"""

import signal
import time

from rigs.base import CONTROL, PORT, call, now, request, span, threads, untested, verdict
from rigs.surroundings import Guests, Proxy

PAUSE, SPANS = 3, set(range(1, 11))

with Guests(3, ["node1", "node2"], PAUSE, latency="1-5", fail=0) as c:
    key, old = c.team("a"), set()
    Proxy(PORT + 90, c.api(2))
    c.save(key, [99], via=2)
    # Comparisons of the clocks are rare by then.
    time.sleep(35)

    def abandon(i):
        body = request([span(i + 1, i + 1, {"text": "older"})])
        old.add(call(PORT + 90, "POST", "/v1/traces", key, body, timeout=1.2)[0])

    if not CONTROL:
        c.signal(signal.SIGSTOP, 1)
        c.date("+0", "node1")
        time.sleep(PAUSE + 0.02)
        c.signal(signal.SIGCONT, 1)
        c.ready(0, 1, 2) or untested("node 1 did not return")
    c.signal(signal.SIGSTOP, 2)
    began = now()
    threads(len(SPANS), abandon)
    old == {"TimeoutError"} or untested(f"the old writes got {old}")
    c.save(key, SPANS, "newer", via=0)
    c.date("+0", "node2")
    now() < began + PAUSE or untested("too slow")
    time.sleep(began + PAUSE + 0.02 - now())
    c.signal(signal.SIGCONT, 2)
    time.sleep(6)
    got = c.ids(key, "newer", via=0)
    isinstance(got, set) or untested(f"the search got {got}")
    verdict(got != SPANS, f"{len(got)} of {len(SPANS)} acknowledged versions stand")

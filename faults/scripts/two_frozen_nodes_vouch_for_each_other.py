"""Promised (docs/api.md, Late requests): once a node has stood still for 0.5 s, no write that arrived until 2 s after
that replaces a span with the same end. docs/promises.md: of five nodes any two may pause.

Nodes 3 and 4 are paused together, and their clocks stand still, as for two virtual machines on one host. libfaketime
stands in for that. Writes to node 4 are given up after 2 s behind a proxy, and node 0 acknowledges later versions.

Goes wrong: since the fix of bug 543 one witness that has counted no more overrules the others, so the two vouch for
each other. The abandoned versions replace the acknowledged ones.

CONTROL=1: the clocks of node 3 run on during its pause.
"""

import signal
import time

from rigs.base import CONTROL, PORT, call, now, request, span, threads, untested, verdict
from rigs.surroundings import Guests, Proxy

PAUSE, SPANS = 6, set(range(1, 11))

with Guests(5, ["node3", "node4"], PAUSE, latency="1-5", fail=0) as c:
    key, old = c.team("a"), set()
    Proxy(PORT + 90, c.api(4))
    c.save(key, [99], via=4)
    time.sleep(4)

    def abandon(i):
        body = request([span(i + 1, i + 1, {"text": "older"})])
        old.add(call(PORT + 90, "POST", "/v1/traces", key, body, timeout=2)[0])

    c.signal(signal.SIGSTOP, 3, 4)
    began = now()
    threads(len(SPANS), abandon)
    old == {"TimeoutError"} or untested(f"the old writes got {old}")
    c.save(key, SPANS, "newer", via=0)
    c.date("+0", "node4", *([] if CONTROL else ["node3"]))
    now() < began + PAUSE or untested("too slow")
    time.sleep(began + PAUSE + 0.02 - now())
    c.signal(signal.SIGCONT, 3, 4)
    time.sleep(6)
    got = c.ids(key, "newer", via=0)
    isinstance(got, set) or untested(f"the search got {got}")
    verdict(got != SPANS, f"{len(got)} of {len(SPANS)} acknowledged versions stand")

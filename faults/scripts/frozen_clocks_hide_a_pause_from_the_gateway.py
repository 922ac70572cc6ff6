"""Promised (docs/api.md, Late requests): once a node has stood still for 0.5 s, no write that arrived until 2 s after
that replaces a span with the same end.

Bug 312's trigger, but the node's clocks stand still with it, as in a virtual machine that its host pauses: the
guest's date is behind until NTP corrects it. libfaketime stands in for that: both of the node's clocks lose the 12
s of the pause.

What goes wrong: the node sees no gap between its pulses, though its peers had taken it for down, and the abandoned
versions replace the acknowledged ones.

CONTROL=1: its clocks run on during the pause.
"""

import signal
import time

from rigs.base import CONTROL, PORT, call, now, request, span, threads, untested, verdict
from rigs.surroundings import Guests, Proxy

PAUSE = 12

with Guests(3, ["node2"], PAUSE, fail=0) as c:
    key, old = c.team("a"), {}
    Proxy(PORT + 90, c.api(2))
    c.save(key, [99], via=2)
    time.sleep(3)
    c.signal(signal.SIGSTOP, 2)
    began = now()
    threads(
        10,
        lambda i: old.update(
            {
                i: call(
                    PORT + 90, "POST", "/v1/traces", key, request([span(i + 1, i + 1, {"text": "older"})]), timeout=10
                )[0]
            }
        ),
    )
    if set(old.values()) != {"TimeoutError"}:
        untested(f"the old writes got {old}")
    c.save(key, range(1, 11), "newer", via=0)
    if not CONTROL:
        c.date("+0", "node2")
    if now() > began + PAUSE:
        untested("too slow")
    time.sleep(began + PAUSE + 0.02 - now())
    c.signal(signal.SIGCONT, 2)
    time.sleep(6)
    got = c.ids(key, "newer", via=0)
    verdict(got != set(range(1, 11)), f"{len(got) if isinstance(got, set) else got} of 10 acknowledged versions stand")

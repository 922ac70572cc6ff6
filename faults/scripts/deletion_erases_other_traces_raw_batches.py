"""Promised (docs/promises.md): "`accept-loss` destroys no span that a remaining node holds", and only its own deletion
or retention removes a span. Three voters and three holders acknowledge 20 requests with the bucket down. Each has a
span of its own trace, and one of a trace that all share. All but one holder are lost. In its journal one bit of
request 3 has rotted. `accept-loss` is run, and then an import of all. Then the shared trace is deleted.

What goes wrong: the 17 sound requests behind the damaged one are only kept raw, and nothing can import or show
them. The deletion then erases them all.

CONTROL=1: no bit is changed.
"""

import os
import random
import time

from rigs.base import untested, verdict, wait
from rigs.recovery import ADMIN, CONTROL, HOLDING, VOTING, Site, version

with Site(6, own=lambda i: VOTING if i < 3 else HOLDING, flags=["--replicas", 3]) as c:
    time.sleep(3)
    key = c.team("a")
    c.flushed()
    c.faults(outage=True)
    traces = {n: random.getrandbits(128) for n in range(1, 21)}
    for n, own in traces.items():
        c.save(key, [version(n, os.urandom(20).hex(), trace=own), version(100 + n, "shared", trace=777)])
    time.sleep(1)
    left = min((3, 4, 5), key=lambda i: c.metric(i, "tail_bytes"))
    c.kill(*set(range(6)) - {left})
    c.faults(outage=False)
    if not CONTROL and not c.rot(left, traces[3].to_bytes(16, "big")):
        untested("the record was not found")
    print(c.accept_loss().splitlines()[-1])
    c.texts(key)
    print(c.cli("lost-and-found", "import", "a"))
    print("before the deletion:", c.listed("a")[1])
    c.flushed()
    c.must("DELETE", "/v1/traces/%032x" % 777, key)
    c.flushed()
    if not wait(lambda: c.must("GET", "/v1/admin/status", ADMIN)["teams"]["a"]["deletions_pending"] == 0, 100):
        untested("the deletion stays pending")
    got, (spans, raw) = c.texts(key), c.listed("a")
    sound = set(traces) - {3}
    gone = set() if raw else sound - set(got) - {int(s["span_id"], 16) for s in spans}
    verdict(
        gone,
        f"of 19 acknowledged spans in sound records, of traces that nobody deleted, {len(sound & set(got))} stand and {len(gone)} are gone; {len(raw)} raw objects are left",
    )

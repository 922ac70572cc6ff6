"""Promised: without a majority a request gets a 503 within 5 s, or within 3 s of its last progress (promise 4).
`wait_ms` waits for a match (docs/api.md).

A search waits 25 s for a word on node 0. That node is then cut off from the others, which save a match 3 s later.
CONTROL=1 cuts nothing.

The search gets neither the match nor a 503. It gets an empty 200 at the end of its 25 s, though any new search
there has long been refused.
"""

import threading
import time

from rigs.base import E, call, now, request, span, untested, verdict, wait
from rigs.reads import Linked

with Linked(3) as c:
    key = c.team("acme")
    c.put(key, request([span(1, 1, {"x": "hay"})]), 5)
    since, out = c.ask(0, key, q="needle")[1]["snapshot"], []
    waiter = threading.Thread(
        target=lambda: out.extend([*c.ask(0, key, q="needle", after=since, wait_ms=25000), now()])
    )
    waiter.start()
    time.sleep(1)
    if not E("CONTROL"):
        c.cut([0])
    time.sleep(3)
    if not wait(
        lambda: call(c.ports[1], "POST", "/v1/traces", key, request([span(2, 2, {"x": "needle"})]))[0] == 200, 6
    ):
        untested("the majority saved nothing")
    saved, fresh = now(), c.ask(0, key, q="needle")[0]
    if not E("CONTROL") and fresh != 503:
        untested("the node is not cut off")
    waiter.join()
    status, reply, _, ended = out
hits = len(reply["hits"]) if status == 200 else 0
verdict(
    ended - saved > 10 or (status, hits) not in [(200, 1), (503, 0)],
    f"{ended - saved:.1f} s after the match was saved, the waiting search got a {status} with {hits} hits; a new search got a {fresh}",
)

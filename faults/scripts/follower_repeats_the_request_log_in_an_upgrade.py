"""Promise: following a query "misses no span, and repeats only one that was sent again" (docs/api.md), and nodes of
both releases work together (docs/upgrades.md).

A cluster of 0.4.0 (LAST_RELEASE) has a request log, and one node is upgraded. A key for "*" follows all spans, and asks
an old node and the new one in turn, as behind a balancer.

The new node's snapshot lacks the log's team, so the old node lists that team's whole history each time.
CONTROL=1 upgrades no node.
"""

import collections
import os
import time

from rigs.base import CONTROL, untested, verdict, wait
from rigs.notes import Noted

c = Noted(latency="1-3", fail=0)
new, c.bin = c.bin, os.environ["LAST_RELEASE"]
with c:
    ops = c.team("ops")
    key = c.admin("POST", "/keys", {"name": "k", "teams": "*"})[1]["api_key"]
    c.admin("PUT", "/log", {"team": "ops"})
    if not wait(lambda: c.find(ops)["hits"], 30):
        untested("nothing was logged")
    if not CONTROL:
        c.bin = new
        c.nodes[0].terminate()
        c.nodes[0].wait()
        c.nodes[0] = c.start(0)
        c.ready()
    after, seen = None, collections.Counter()
    for node in (1, 0, 1, 0, 1):
        page = c.must("POST", "/v1/search", key, {"limit": 1000, "after": after}, node=node)
        after = page["snapshot"]
        seen.update((h["trace_id"], h["span_id"]) for h in page["hits"])
        time.sleep(0.1)
repeated = sum(n > 2 for n in seen.values())
verdict(repeated, f"{repeated} of {len(seen)} spans were listed three times")

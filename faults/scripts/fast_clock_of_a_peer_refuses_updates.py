"""Promised (docs/promises.md): one wrong clock of three does no harm. docs/api.md: an update is refused as held up
only if a later version was saved, or its node has stood still.

Does: the clocks of node 2 run 8% fast, as while chrony slews them at its default rate. A lone client updates one
annotation on the other two nodes, after pauses of 9 s. CONTROL=1 leaves the clocks alone.

Goes wrong: a node believes any one witness that has counted 0.5 s more, and takes itself to have stood still.
"""

import time

from rigs.base import call, verdict
from rigs.surroundings import Slewed

with Slewed(3, latency="1-5", fail=0) as c:
    key, replies = c.team("a"), []
    for _ in range(4):
        time.sleep(9)
        for via in [0, 1] * 10:
            note = {"trace_id": "%032x" % 1, "name": "score", "value": len(replies)}
            replies.append(call(c.api(via), "POST", "/v1/annotations", key, {"annotations": [note]}))
    refused = sum("held up" in str(reply) for _, reply, _ in replies)
    verdict(refused, f"{refused} of {len(replies)} updates were refused as held up")

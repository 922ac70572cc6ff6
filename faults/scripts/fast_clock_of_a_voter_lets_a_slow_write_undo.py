"""Promised (docs/api.md, Late requests): a write gets a 503 if it would replace a version that came over 0.8 s after the
write reached its node. docs/promises.md: one wrong clock of three does no harm.

The clocks of node 2 run 8% fast, as while chrony slews them at its default rate. Uploads to node 0 take 24 s. Two
seconds after they began, node 1 acknowledges later versions.

Goes wrong: a voter says by its own clock how old the later version is, and the gateway takes any one voter's leave.
Node 2 makes 22 s into 23.8, so the uploads get a 200, and undo the later versions.

CONTROL=1 leaves the clocks alone.
"""

import http.client
import time

from rigs.base import request, span, threads, untested, verdict
from rigs.surroundings import Slewed

SECONDS, TEAMS = 24, 4

with Slewed(3, latency="1-5", fail=0) as c:
    keys, statuses = [c.team(f"t{i}") for i in range(TEAMS)], []
    body = request([span(1, 1, {"text": "older", "pad": "x" * 600_000})])

    def pieces():
        size = -(-len(body) // SECONDS)
        for at in range(0, len(body), size):
            time.sleep(1)
            yield body[at : at + size]

    def client(i):
        if i >= TEAMS:
            time.sleep(2)
            return c.save(keys[i - TEAMS], [1], "newer", via=1)
        headers = {"Authorization": f"Bearer {keys[i]}", "Content-Type": "application/x-protobuf"}
        connection = http.client.HTTPConnection("127.0.0.1", c.api(0), timeout=20)
        connection.request("POST", "/v1/traces", pieces(), {**headers, "Content-Length": len(body)})
        statuses.append(connection.getresponse().status)

    for key in keys:
        c.save(key, [1], "first", via=0)
    time.sleep(1)
    threads(2 * TEAMS, client)
    len(statuses) == TEAMS or untested("an upload broke off")
    undone = sum(c.ids(key, "older", via=0) == {1} for key in keys)
    verdict(undone, f"{undone} of {TEAMS} later versions were undone; the uploads got {statuses}")

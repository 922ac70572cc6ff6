"""Promised (docs/api.md, Late requests): an update is refused as held up only if a later version came, or its node has
stood still. docs/promises.md: one node of three may fail "without stopping service".

Slow uploads to node 0 each update a span that nobody else writes. Their teams also get small writes of new spans. Nodes 2
and 1 are restarted in turn while the uploads are under way.

Goes wrong: a voter that has restarted takes every copy for later than the upload. Once it leads again it is the furthest
voter, and its ignorance overrules the two that know better.

CONTROL=1 restarts no node.
"""

import http.client
import itertools
import time

from rigs.base import CONTROL, call, request, span, threads, untested, verdict
from rigs.surroundings import Place

TEAMS, UPLOADS, SECONDS = 8, 48, 20
with Place(3, latency="1-5", fail=0) as c:
    keys, replies, numbers = [c.team(f"t{i}") for i in range(TEAMS)], [], itertools.count(1000)

    def upload(i):
        body = request([span(i + 1, i + 1, {"text": "update", "pad": "x" * 400_000})])
        size = -(-len(body) // SECONDS)

        def pieces():
            for at in range(0, len(body), size):
                time.sleep(1 + i / 200)
                yield body[at : at + size]

        headers = {"Authorization": f"Bearer {keys[i % TEAMS]}", "Content-Type": "application/x-protobuf"}
        connection = http.client.HTTPConnection("127.0.0.1", c.api(0), timeout=20)
        try:
            connection.request("POST", "/v1/traces", pieces(), {**headers, "Content-Length": len(body)})
            reply = connection.getresponse()
            replies.append((reply.status, b"held up" in reply.read()))
        except OSError:
            replies.append((0, False))

    def client(i):
        if i < UPLOADS:
            return upload(i)
        if i < UPLOADS + TEAMS:
            time.sleep(SECONDS - 1)
            while len(replies) < UPLOADS:
                n = next(numbers)
                call(c.api(1), "POST", "/v1/traces", keys[i % TEAMS], request([span(n, n)]))
        elif not CONTROL:
            time.sleep(1.5)
            for x in (2, 1):
                c.stop(x)
                c.start(x)
                c.ready(x)

    for key in keys:
        c.save(key, range(1, UPLOADS + 1), "first", via=0)
    time.sleep(1)
    threads(UPLOADS + TEAMS + 1, client)
    refused = replies.count((503, True))
    refused or (200, False) in replies or untested(f"the uploads got {set(replies)}")
    verdict(refused, f"{refused} of {UPLOADS} updates without a rival were refused as held up")

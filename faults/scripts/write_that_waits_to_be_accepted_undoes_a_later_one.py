"""Promised (docs/api.md, Late requests): a write gets a 503 if it would replace a version that came over 0.8 s after the
write reached its node.

The nodes may have 1,024 files open. For 5 s, as many searches wait for new spans on node 2. Writes to it are given up
after 2 s behind a proxy, and node 0 acknowledges later versions.

Goes wrong: the node can't accept the writes' connections until the searches end, and dates the writes from then. So the
abandoned versions replace the acknowledged ones.

CONTROL=1 has only 100 searches wait.
"""

import json
import resource
import socket
import time

from rigs.base import CONTROL, PORT, call, request, span, threads, untested, verdict
from rigs.surroundings import Place, Proxy

FILES, SPANS = 1024, set(range(1, 11))


class Limited(Place):
    def spawn(s, name, *args):
        process = super().spawn(name, *args)
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (FILES, FILES))
        return process


resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
with Limited(3, latency="1-5", fail=0) as c:
    key, old, followers = c.team("a"), set(), []
    Proxy(PORT + 90, c.api(2))
    c.save(key, [99], via=2)
    after = c.must("POST", "/v1/search", key, {}, via=2)["snapshot"]
    body = json.dumps({"q": "absent", "after": after, "wait_ms": 5000})
    head = f"POST /v1/search HTTP/1.0\r\nAuthorization: Bearer {key}\r\nContent-Type: application/json\r\n"
    for _ in range(100 if CONTROL else FILES):
        followers.append(socket.create_connection(("127.0.0.1", c.api(2))))
        followers[-1].sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        time.sleep(0.001)

    def abandon(i):
        body = request([span(i + 1, i + 1, {"text": "older"})])
        old.add(call(PORT + 90, "POST", "/v1/traces", key, body, timeout=2)[0])

    threads(len(SPANS), abandon)
    old == {200 if CONTROL else "TimeoutError"} or untested(f"the old writes got {old}")
    c.save(key, SPANS, "newer", via=0)
    time.sleep(7)
    got = c.ids(key, "newer", via=0)
    isinstance(got, set) or untested(f"the search got {got}")
    verdict(got != SPANS, f"{len(got)} of {len(SPANS)} acknowledged versions stand")

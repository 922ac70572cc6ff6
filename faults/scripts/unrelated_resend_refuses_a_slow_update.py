"""Promised (docs/api.md, Late requests): a write is refused as held up only if the version that it would replace was
saved over 0.8 s after it arrived, or its node has stood still.

Does: on a healthy cluster, a client takes 4 s to upload an update of one span, and tries three times. Nobody else
touches that span. Another sender of the team sends the same 2,000 other spans once a second. CONTROL=1 sends new ones.

Goes wrong: the ledger forgets within 2 s which spans were resent, and then takes them for later versions of any span.
"""

import http.client
import threading
import time

from rigs.base import CONTROL, prose, request, span, verdict
from rigs.surroundings import Place

with Place(3, latency="1-5", fail=0) as c:
    key, over, replies = c.team("a"), threading.Event(), []
    c.save(key, [1], "first")

    def other_sender():
        first = 100
        while not over.is_set():
            c.save(key, range(first, first + 2000))
            first += 2000 * CONTROL
            over.wait(1)

    def slowly(body):
        for i in range(20):
            time.sleep(0.2)
            yield body[i * len(body) // 20 : (i + 1) * len(body) // 20]

    sender = threading.Thread(target=other_sender, daemon=True)
    sender.start()
    for i in range(3):
        body = request([span(1, 1, {"text": f"update {i} {prose(200_000)}"})])
        headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/x-protobuf"}
        connection = http.client.HTTPConnection("127.0.0.1", c.api(i), timeout=30)
        connection.request("POST", "/v1/traces", slowly(body), {**headers, "Content-Length": len(body)})
        reply = connection.getresponse()
        replies.append((reply.status, b"held up" in reply.read()))
    over.set()
    sender.join()
    verdict(any(is_held for _, is_held in replies), f"statuses, and whether each says 'held up': {replies}")

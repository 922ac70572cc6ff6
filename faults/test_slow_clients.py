"""Clients that stall cost other teams no connections."""

import contextlib
import socket

from rig import expect, missed, now, takes, wait
from rig.client import raw_post


@takes(20)
def test_one_teams_stalled_uploads_get_no_slow_request_of_another_closed(rig):
    """There is room for about a thousand connections that wait for their clients, and each may wait for 10 s."""
    site = rig.single()
    loud, other = site.team("loud"), site.team("other")
    assert site.search(loud).ok and site.search(other).ok
    search, upload = raw_post("/v1/search", other, {"q": "a"}), raw_post("/v1/traces", loud, bytes(9))
    # Uploads of an unknown type are refused at once, and then drained.
    upload = upload.replace(b"x-protobuf", b"unknown")

    def begin(sent):
        link = rig.enter_context(socket.create_connection(("127.0.0.1", site.port(0)), timeout=60))
        link.sendall(sent[:-1])
        return link

    began, slow = now(), begin(search)
    assert wait(lambda: site.metric("tidewrack_http_lobby") > 0, 60)
    for _ in range(1200):
        begin(upload)
    is_full = wait(lambda: site.metric("tidewrack_http_evicted_total") > 0, 8)
    reply = b""
    with contextlib.suppress(ConnectionError):
        slow.sendall(search[-1:])
        reply = slow.recv(12)
    if not is_full or now() - began > 9:
        missed("the uploads came too slowly")
    expect(reply == b"HTTP/1.1 200", f"the other team's search got {reply or 'its connection closed'}")

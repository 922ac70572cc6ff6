"""Promised (docs/recovery.md): `restore --yes` "refuses if a node is running".

A node of release 0.2.0 runs without its bucket, and `restore` can reach it. A socket with its greeting stands in
for it, at the address of the only voter.

Goes wrong: the node greets with protocol 4, so the call to it fails, and that counts as nobody being there. The
restore succeeds.

CONTROL=1 has a node of this build.
"""

import socket
import threading

from rigs.backups import Lab, Nodes, Proxy, Store, plain, s3_error
from rigs.base import CONTROL, verdict


def greet(listener):
    while True:
        peer = listener.accept()[0]
        callers.append(peer)
        peer.sendall(b"tidewrk\x04" + bytes(64))


with Lab() as lab:
    store, callers = Store(lab), []
    way = Proxy(lab, store.port)
    c = Nodes(lab, way.url + "/live", 1)
    c.put(c.team("acme"), plain(0, 100))
    c.flush()
    way.hook = lambda *_: s3_error(503, "ServiceUnavailable")
    if not CONTROL:
        c.stop()
        threading.Thread(target=greet, args=[socket.create_server(("127.0.0.1", c.ports[0] + 1))], daemon=True).start()
    status, said = lab.cli("restore", "--store-url", store.url + "/live", "--yes")
    print(said)
    verdict(status == 0, f"the restore called the stand-in {len(callers)} times, and exited with {status}")

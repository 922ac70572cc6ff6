"""Promised (docs/api.md, Late requests): once a node has stood still for 0.5 s, no write that arrived until 2 s after
that replaces a span with the same end.

150 small writes are pipelined on one HTTP/1.1 connection to a paused node, whose kernel acknowledges every byte.
Later versions are saved on another node. The node wakes. Links have a round trip of 10 ms.

What goes wrong: a request counts as arrived when its turn on the connection comes. Refusing the first ones uses up
the 2 s, and the rest replace the later versions.

CONTROL=1: each has a connection of its own. Needs root, for a network of its own.
"""

import fcntl
import queue
import signal
import socket
import termios
import threading
import time

from rigs.base import CONTROL, PORT, now, request, span, untested, verdict
from rigs.members import Gate, own_names
from rigs.surroundings import Place

own_names()
N = 150


class Slow(Gate):
    def pipe(s, x, y):
        q = queue.Queue()

        def out():
            try:
                while (it := q.get())[1]:
                    time.sleep(max(0, it[0] - now()))
                    y.sendall(it[1])
                y.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=out, daemon=True).start()
        try:
            while data := x.recv(65536):
                q.put((now() + 0.005, data))
        except OSError:
            pass
        q.put((0, b""))

    def __init__(s, port):
        s.to, s.server = port, socket.create_server(("127.0.0.2", port))
        threading.Thread(target=s.run, daemon=True).start()


class Apart(Place):
    def peer(s, i):
        return f"127.0.0.2:{s.api(i) + 1}"


for i in range(3):
    Slow(PORT + 2 * i + 1)
with Apart(3, fail=0, flags=["--host", "127.0.0.2", "--bind", "127.0.0.1"]) as c:
    key, socks = c.team("a"), []
    c.save(key, [9999], via=2)
    c.signal(signal.SIGSTOP, 2)
    for n in range(1, N + 1):
        if CONTROL or not socks:
            socks.append(socket.create_connection(("127.0.0.1", c.api(2)), timeout=5))
        body = request([span(n, n, {"text": "older"})])
        socks[-1].sendall(
            f"POST /v1/traces HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {key}\r\nContent-Type: application/x-protobuf\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
    time.sleep(2)
    if any(fcntl.ioctl(s, termios.TIOCOUTQ, bytes(4)) != bytes(4) for s in socks):
        untested("not all has reached the node")
    c.save(key, range(1, N + 1), "newer", via=0)
    c.signal(signal.SIGCONT, 2)
    time.sleep(12)
    got = c.ids(key, "older", via=0)
    verdict(
        got,
        f"{len(got)} of {N} acknowledged versions are replaced by writes that had reached the node during its pause",
    )

"""Promised: the loop of `may-stop --wait` restarts all nodes (docs/changing.md), nodes of both releases work together
(docs/upgrades.md), and commands try again when a node fails (docs/cli.md).

One node of three is upgraded. Behind a balancer, a node of 0.3.0 grants `may-stop`, and its reply is lost. The
command's next try goes to the upgraded node.

What goes wrong: that takes the command's own reservation, which has no owner, for another request's. It refuses for all
of `--wait`. CONTROL=1 upgrades no node.
"""

import contextlib
import socket
import threading

from rigs.base import CONTROL, PORT, E, untested, verdict
from rigs.members import Site

c, lost = Site(3), threading.Event()
new, c.bin = c.bin, E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")


def pipe(x, y):
    with contextlib.suppress(OSError):
        while data := x.recv(65536):
            if b'{"nodes":["' in data and not lost.is_set():
                lost.set()
                break
            y.sendall(data)
        y.shutdown(socket.SHUT_RDWR)


def balance(server):
    while True:
        a = server.accept()[0]
        b = socket.create_connection(("127.0.0.1", c.api(2 if lost.is_set() else 1)))
        for ends in ((a, b), (b, a)):
            threading.Thread(target=pipe, args=ends, daemon=True).start()


with c:
    c.bin = new
    if not CONTROL:
        c.stop(2)
        c.start(2)
    if not c.ready(0, 1, 2):
        untested("the upgraded node is not ready")
    threading.Thread(target=balance, args=(socket.create_server(("127.0.0.1", PORT + 50)),), daemon=True).start()
    rc, said = c.cli(f"http://127.0.0.1:{PORT + 50}", "may-stop", c.peer(0), "--wait", "15s")
    if not lost.is_set():
        untested(f"no yes was lost: {said}")
    verdict(rc != 0, said)

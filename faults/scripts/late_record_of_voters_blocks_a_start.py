"""Promised (docs/promises.md): after a power cut to all, a group needs its voters, and a drained node "can be switched
off" for good. A store may carry out a write that it never answered. docs/internals/safety.md says of the bucket's
records of voters that "a late writer loses".

Three nodes. For some seconds a gateway in front of the bucket answers puts of those records with 504, and delivers
them afterwards. Meanwhile a fourth node is started, drained again and switched off. The bucket is then well for 15 s.
Last comes a power cut, after which all three nodes start with intact disks.

What goes wrong: the records that announce the fourth node as a voter land late, and nobody corrects them, since the
voters never changed. After the power cut those groups wait for the drained node, for good. CONTROL=1 has the
gateway drop those puts.
"""

import http.client
import http.server
import threading
import time

from rigs.base import PORT, E, now, threads, untested, verdict, wait
from rigs.members import Site

held, holding = [], False


class Gateway(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(s, *_):
        pass

    def handle(s):
        try:
            super().handle()
        except OSError:
            pass

    def relay(s):
        asked = s.command, s.path, s.rfile.read(int(s.headers.get("content-length", 0))), dict(s.headers)
        if holding and s.command == "PUT" and "voters" in s.path:
            held.append(asked)
            status, headers, data = 504, [("Content-Length", "0")], b""
        else:
            status, headers, data = deliver(asked)
        s.send_response_only(status)
        [s.send_header(*h) for h in headers]
        s.end_headers()
        s.wfile.write(data)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay


def deliver(asked):
    up = http.client.HTTPConnection("127.0.0.1", site.store, timeout=20)
    up.request(*asked)
    r = up.getresponse()
    out = r.status, r.getheaders(), r.read()
    up.close()
    return out


site = Site(3, fail=0)
site.store_port = {i: PORT + 90 for i in range(4)}
http.server.ThreadingHTTPServer.request_queue_size = 512
threading.Thread(
    target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Gateway).serve_forever, daemon=True
).start()
with site as c:
    keys = [c.team(f"team{i}") for i in range(8)]
    for key in keys:
        assert wait(lambda: c.write(0, key, 1)[0] == 200, 20)
    c.flush()
    time.sleep(3)
    holding, began = True, now()
    c.start(3)
    if not wait(lambda: any(c.peer(3).encode() in body and "voters" in path for _, path, body, _ in held), 40):
        untested("no put names the new node as a voter")
    time.sleep(2)
    rc, said = c.cli(0, "drain", c.peer(3), timeout=90)
    print(f"after {now() - began:.0f} s:", said)
    if rc != 0:
        untested("the drain failed")
    c.stop(3)
    late = list({asked[1]: asked for asked in reversed(held)}.values())
    holding = False
    if not E("CONTROL"):
        threads(len(late), lambda i: deliver(late[i]))
    time.sleep(15)
    if not c.ready(0, 1, 2):
        untested("the cluster was not ready before the power cut")
    c.kill(0, 1, 2)
    c.start(0, 1, 2)
    ready = c.ready(0, 1, 2, secs=45)
    counts = [None] * 8
    threads(8, lambda i: counts.__setitem__(i, c.total(0, keys[i])))
    print(c.readyz(0))
    verdict(
        not ready or counts != [1] * 8,
        f"ready within 45 s of the power cut: {ready}; {counts.count(1)} of 8 teams are answered",
    )

"""For the scripts on what happens around the nodes: the cluster of `members`, with a proxy for the store and a plain
TCP balancer.
"""

import glob
import http.client
import http.server
import os
import subprocess
import threading
import urllib.parse

from rigs.base import CONTROL, call, insist, libfaketime, request, span
from rigs.members import Site


class Place(Site):
    def ask(s, method, path, key, body=None, via=None, secs=30, headers=None):
        return insist(lambda: call(s.port() if via is None else s.api(via), method, path, key, body, headers, 30), secs)

    def save(s, key, numbers, text="hello", **k):
        return s.must("POST", "/v1/traces", key, request([span(n, n, {"text": text}) for n in numbers]), **k)

    def ids(s, key, q="", **k):
        """The ids of the spans that match, or else the refusal."""
        st, r, _ = s.ask("POST", "/v1/search", key, {"q": q, "limit": 10000, "snippets": False}, **k)
        return {int(hit["span_id"], 16) for hit in r["hits"]} if st == 200 else (st, r)

    def objects(s, bucket="b"):
        """Each object's file, by its key."""
        return {urllib.parse.unquote(os.path.basename(f)): f for f in glob.glob(f"{s.dir}/store/{bucket}/*")}

    def run(s, *args, timeout=90):
        r = subprocess.run(
            [s.bin, *map(str, args)], env=s.env, capture_output=True, text=True, timeout=timeout, check=False
        )
        return r.returncode, (r.stdout + r.stderr).strip()


class Proxy:
    """HTTP in front of the store. `rule(method, path, body, forward)` returns (status, headers, body), as `forward()` does."""

    def __init__(s, port, to):
        s.to, s.rule = to, lambda method, path, body, forward: forward()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(h, *_):
                pass

            def one(h):
                method, path, headers, body = (
                    h.command,
                    h.path,
                    dict(h.headers),
                    h.rfile.read(int(h.headers.get("content-length", 0))),
                )

                def forward():
                    c = http.client.HTTPConnection("127.0.0.1", s.to, timeout=30)
                    try:
                        c.request(method, path, body, headers)
                        r = c.getresponse()
                        return r.status, r.getheaders(), r.read()
                    finally:
                        c.close()

                try:
                    st, hs, data = s.rule(method, path, body, forward)
                    h.send_response_only(st)
                    for k, v in hs:
                        h.send_header(k, v)
                    if not any(k.lower() == "content-length" for k, _ in hs):
                        h.send_header("content-length", len(data))
                    h.end_headers()
                    h.wfile.write(data)
                except (OSError, http.client.HTTPException):
                    h.close_connection = True

            do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = one

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(*_):
                pass

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


class Dated(Place):
    """`date(offset, names)` steps the date of processes, such as 'node0' and 'store', also while they run. It needs libfaketime."""

    fakes_steady_clocks = False

    def date(s, offset, *names):
        for name in names:
            with open(f"{s.dir}/date", "w") as f:
                f.write(offset + "\n")
            os.rename(f"{s.dir}/date", f"{s.dir}/{name}.date")

    def spawn(s, name, *args):
        lib, env = libfaketime(), s.env
        if not os.path.exists(f"{s.dir}/{name}.date"):
            s.date("+0", name)
        s.env = {
            **env,
            "LD_PRELOAD": lib,
            "FAKETIME_TIMESTAMP_FILE": f"{s.dir}/{name}.date",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0" if s.fakes_steady_clocks else "1",
        }
        if s.fakes_steady_clocks:
            # libfaketime holds its lock as it closes that file. To time the purge of the file's buffer, the node's
            # allocator would ask for the steady clock, and wait for the same lock for good. So it purges nothing.
            s.env["MIMALLOC_ARENA_PURGE_MULT"] = "-1"
        try:
            return super().spawn(name, *args)
        finally:
            s.env = env


class Guests(Dated):
    """All clocks of the named processes start so many seconds ahead. `date("+0", name)` in a pause makes them lose that time."""

    fakes_steady_clocks = True

    def __init__(s, n, names, ahead, **more):
        super().__init__(n, **more)
        s.guests, s.ahead = names, ahead

    def spawn(s, name, *args):
        if name not in s.guests:
            return Place.spawn(s, name, *args)
        s.date(f"+{s.ahead}", name)
        return super().spawn(name, *args)


class Slewed(Place):
    """The clocks of node 2 run 8% fast, except in the control."""

    def spawn(s, name, *args):
        env = s.env
        if name == "node2":
            s.env = {**env, "LD_PRELOAD": libfaketime(), "FAKETIME": "+0 x1" if CONTROL else "+0 x1.08"}
        try:
            return super().spawn(name, *args)
        finally:
            s.env = env

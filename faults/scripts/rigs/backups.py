"""For scripts about flush, backup, restore and upgrades: test stores, clusters of any release, the command line, and a
proxy for the store. Everything is on loopback, within 100 ports from PORT.
"""

import http.client
import http.server
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

from rigs.base import LOAD, NODE, PORT, E, call, kv, ld, prose, request, span, untested, wait

BIN, ADMIN = os.path.abspath(sys.argv[1]), "cd" * 32
ENV = {
    "PATH": E("PATH"),
    "TIDEWRACK_SECRET": "ab" * 32,
    "TIDEWRACK_ADMIN_TOKEN": ADMIN,
    "AWS_ACCESS_KEY_ID": "local",
    "AWS_SECRET_ACCESS_KEY": "localsecret",
}


class Lab:
    """Owns a scratch folder, the ports and all processes."""

    def __enter__(s):
        s.dir, s.procs, s.next = tempfile.mkdtemp(prefix=f"backups-{PORT}-"), [], PORT
        return s

    def __exit__(s, kind, error, _):
        for p in s.procs:
            p.kill()
        for p in s.procs:
            p.wait()
        if not E("KEEP"):
            shutil.rmtree(s.dir, ignore_errors=True)
        if kind and kind not in (SystemExit, KeyboardInterrupt):
            import traceback

            traceback.print_exc()
            untested(f"{kind.__name__}: {str(error)[:300]}")

    def ports(s, n=1):
        s.next += n
        assert s.next <= PORT + 100
        return s.next - n

    def spawn(s, name, argv, where=NODE, env=None):
        if env is None:
            env = {}
        p = subprocess.Popen(
            ["taskset", "-c", where, *map(str, argv)],
            env={**ENV, **env},
            cwd=s.dir,
            stdout=open(f"{s.dir}/{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )
        s.procs.append(p)
        return p

    def begin(s, *args, bin=BIN, env=None):
        if env is None:
            env = {}
        p = subprocess.Popen(
            ["taskset", "-c", LOAD, bin, *map(str, args)],
            env={**ENV, **env},
            cwd=s.dir,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        s.procs.append(p)
        return p

    def cli(s, *args, timeout=170, **more):
        """(exit status, all that it printed)"""
        p = s.begin(*args, **more)
        out = p.communicate(timeout=timeout)[0]
        return p.returncode, out.strip()


class Store:
    def __init__(s, lab, *flags):
        s.port = lab.ports()
        s.dir, s.url = f"{lab.dir}/store{s.port}", f"http://127.0.0.1:{s.port}"
        s.proc = lab.spawn(
            f"store{s.port}", [BIN, "store", "--dir", s.dir, "--listen", f"127.0.0.1:{s.port}", *flags], LOAD
        )
        assert wait(lambda: call(s.port, "GET", "/_stats", "")[0] == 200, 20), "the store did not start"

    def faults(s, **f):
        assert call(s.port, "PUT", "/_faults", "", f)[0] == 200

    def files(s, bucket, start="data/"):
        d = f"{s.dir}/{bucket}"
        return sorted(
            f"{d}/{n}" for n in (os.listdir(d) if os.path.isdir(d) else []) if urllib.parse.unquote(n).startswith(start)
        )


def decay(path):
    """Flips a bit in the middle of a stored object, and keeps its date."""
    t = os.stat(path)
    with open(path, "r+b") as f:
        f.seek(t.st_size // 2)
        b = f.read(1)
        f.seek(-1, 1)
        f.write(bytes([b[0] ^ 1]))
    os.utime(path, ns=(t.st_atime_ns, t.st_mtime_ns))


class Nodes:
    def __init__(s, lab, store_url, n=3, bin=BIN, flags=(), env=None, at=None, start=True):
        if env is None:
            env = {}
        first = at or lab.ports(2 * n)
        s.lab, s.store_url, s.bin, s.flags, s.env, s.turn = lab, store_url, bin, list(flags), env, 0
        s.ports, s.procs, s.dir = (
            [first + 2 * i for i in range(n)],
            [None] * n,
            tempfile.mkdtemp(prefix="nodes-", dir=lab.dir),
        )
        s.url = ",".join(f"http://127.0.0.1:{p}" for p in s.ports)
        if start:
            s.start()
            assert s.ready(), "the cluster did not start: " + s.logs()

    def start(s, *which):
        for i in which or range(len(s.ports)):
            s.procs[i] = s.lab.spawn(
                f"{os.path.basename(s.dir)}/node{i}",
                [
                    s.bin,
                    "node",
                    "--data-dir",
                    f"{s.dir}/n{i}",
                    "--store-url",
                    s.store_url,
                    "--port",
                    s.ports[i],
                    "--peer-port",
                    s.ports[i] + 1,
                    "--seeds",
                    ",".join(f"127.0.0.1:{p + 1}" for p in s.ports),
                    "--cores",
                    2,
                    "--memory-limit",
                    "1GiB",
                    "--disk-cache",
                    "128MiB",
                    *s.flags,
                ],
                env=s.env,
            )

    def stop(s, *which, how=signal.SIGKILL):
        ps = [s.procs[i] for i in which or range(len(s.ports))]
        [p.send_signal(how) for p in ps]
        [p.wait() for p in ps]

    def is_ready(s):
        return all(call(p, "GET", "/readyz", "", timeout=5)[0] == 200 for p in s.ports)

    def ready(s, secs=60):
        return wait(lambda: s.is_ready() or any(p.poll() is not None for p in s.procs), secs) and all(
            p.poll() is None for p in s.procs
        )

    def logs(s, n=3):
        return "\n".join(
            f"  node{i}: {l[:300].rstrip()}"
            for i in range(len(s.ports))
            for l in [l for l in open(f"{s.dir}/node{i}.log") if "INFO" not in l][-n:]
        )

    def ask(s, method, path, token, body=None, tries=40, headers=None):
        """Repeats the request after a 429, a 503 or no reply."""
        for n in range(tries):
            s.turn += 1
            r = call(s.ports[s.turn % len(s.ports)], method, path, token, body, headers)
            if isinstance(r[0], int) and r[0] not in (429, 503):
                break
            if n < tries - 1:
                time.sleep(0.5)
        return r

    def must(s, *a, **k):
        r = s.ask(*a, **k)
        assert r[0] == 200, (a[:2], r)
        return r[1]

    def admin(s, method, path, body=None):
        return s.must(method, "/v1/admin" + path, ADMIN, body)

    def team(s, name):
        return s.must(
            "POST", "/v1/admin/teams", ADMIN, {"name": name}, headers={"Idempotency-Key": os.urandom(12).hex()}
        )["api_key"]

    def put(s, key, spans):
        return s.must("POST", "/v1/traces", key, request(spans))

    def search(s, key, **body):
        return s.must("POST", "/v1/search", key, body)

    def count(s, key, q=""):
        return s.search(key, q=q, limit=0, count=True)["total"]

    def flush(s):
        s.admin("POST", "/flush", {})

    def compact(s, secs=90):
        s.admin("POST", "/compact", {})
        return wait(lambda: s.admin("GET", "/status")["compactions_pending"] == 0, secs)


def s3_error(status, code):
    return (
        status,
        {"Content-Type": "application/xml"},
        f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>{code}</Message></Error>'.encode(),
    )


class Proxy:
    """Passes requests on to a store. `hook(method, path, headers, body)` may wait, or return a (status, headers, body) to send instead. A body of None ends the connection after the head."""

    def __init__(s, lab, to, hook=None):
        s.port, s.to, s.hook = lab.ports(), to, hook
        s.url = f"http://127.0.0.1:{s.port}"

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(*_):
                pass

            def any(h):
                body = h.rfile.read(int(h.headers.get("Content-Length", 0)))
                reply = s.hook and s.hook(h.command, h.path, h.headers, body)
                if not reply:
                    c = http.client.HTTPConnection("127.0.0.1", s.to, timeout=60)
                    c.request(h.command, h.path, body, dict(h.headers))
                    r = c.getresponse()
                    reply = r.status, dict(r.getheaders()), r.read()
                    c.close()
                h.send_response_only(reply[0])
                head = {
                    k.lower(): v for k, v in reply[1].items() if k.lower() not in ("transfer-encoding", "connection")
                }
                if reply[2] is None:
                    h.close_connection = True
                elif h.command != "HEAD":
                    head["content-length"] = len(reply[2])
                for k, v in head.items():
                    h.send_header(k, v)
                h.end_headers()
                h.command == "HEAD" or h.wfile.write(reply[2] or b"")

            do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = any

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(*_):
                pass

        threading.Thread(target=Server(("127.0.0.1", s.port), Handler).serve_forever, daemon=True).start()


def plain(first, n, word="hello"):
    return [span(i // 5 + 1, i + 1, {"text": f"{word} {prose(20)}"}) for i in range(first, first + n)]


def bulky(c, key, mb):
    """Saves spans that take about so many MB in a segment, and returns their number."""
    for n in range(mb):
        c.put(
            key,
            [
                span(
                    n + 1,
                    20 * n + i + 1,
                    kv("text", "hello") + ld(9, ld(1, "image") + ld(2, ld(7, os.urandom(50_000)))),
                )
                for i in range(20)
            ],
        )
    return 20 * mb

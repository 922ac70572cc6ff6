"""A cluster whose nodes an operator starts, stops and drains one by one. Node i has ports PORT + 2i and the next; the
store PORT + 99.
"""

import os
import shutil
import signal
import socket
import subprocess
import sys
import threading

from rigs.base import NODE, PORT, Cluster, E, call, now, prose, request, span, untested, wait

ADMIN = "cd" * 32


class Site(Cluster):
    def __init__(s, n, zones=None, flags=(), seeds=None, **more):
        super().__init__("1GiB", flags, **more)
        s.n, s.zones, s.store, s.procs, s.own = n, zones, PORT + 99, {}, {}
        s.seeds = list(range(seeds or (5 if n >= 5 else 3 if n >= 3 else 1)))
        s.store_port = {}
        if E("TIDEWRACK_LOG"):
            s.env["TIDEWRACK_LOG"] = E("TIDEWRACK_LOG")

    def api(s, i):
        return PORT + 2 * i

    def peer(s, i):
        return f"127.0.0.1:{PORT + 2 * i + 1}"

    def url(s, i):
        return f"http://127.0.0.1:{s.api(i)}"

    def folder(s, i):
        return f"{s.dir}/n{i}"

    def zone(s, i):
        return s.zones[i % len(s.zones)]

    def argv(s, i):
        return [
            "node",
            "--data-dir",
            s.folder(i),
            "--store-url",
            f"http://127.0.0.1:{s.store_port.get(i, s.store)}/b",
            "--port",
            s.api(i),
            "--peer-port",
            s.api(i) + 1,
            "--seeds",
            ",".join(map(s.peer, s.seeds)),
            "--cores",
            2,
            *s.flags,
            *(["--zone", s.zone(i)] if s.zones else []),
            *s.own.get(i, ()),
        ]

    def start(s, *nodes):
        for i in nodes:
            s.procs[i] = s.spawn(f"node{i}", NODE, *s.argv(i))

    def signal(s, sig, *nodes):
        for i in nodes:
            s.procs[i].send_signal(sig)

    def stop(s, *nodes, secs=60):
        """SIGTERM. Returns the seconds until all have ended."""
        t = now()
        s.signal(signal.SIGTERM, *nodes)
        for i in nodes:
            s.procs[i].wait(secs)
            del s.procs[i]
        return now() - t

    def kill(s, *nodes):
        s.signal(signal.SIGKILL, *nodes)
        for i in nodes:
            s.procs.pop(i).wait()

    def readyz(s, i):
        st, b, _ = call(s.api(i), "GET", "/readyz", "", timeout=3)
        return st, b

    def ready(s, *nodes, secs=60):
        return wait(lambda: all(s.readyz(i)[0] == 200 for i in nodes), secs)

    def __enter__(s):
        s.start_store()
        wait(lambda: call(s.store, "GET", "/_stats", "")[0] == 200, 10)
        s.start(*range(s.n))
        if not s.ready(*range(s.n), secs=90):
            s.__exit__()
            untested("the cluster did not start")
        return s

    def __exit__(s, *_):
        for p in [*s.procs.values(), *s.extra]:
            p.kill()
        for p in [*s.procs.values(), *s.extra]:
            p.wait()
        if E("KEEP_LOGS"):
            subprocess.run(f"mkdir -p {E('KEEP_LOGS')}; cp {s.dir}/*.log {E('KEEP_LOGS')}", shell=True, check=False)
        shutil.rmtree(s.dir, ignore_errors=True)

    def port(s):
        s.turn += 1
        live = sorted(s.procs) or [0]
        return s.api(live[s.turn % len(live)])

    def cli(s, via, *args, timeout=150):
        """(exit status, output) of a command that is sent to node `via`, or to a URL."""
        try:
            r = subprocess.run(
                [s.bin, *map(str, args), "--url", via if isinstance(via, str) else s.url(via)],
                env=s.env,
                capture_output=True,
                text=True,
                timeout=timeout,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return None, "still running"
        return r.returncode, (r.stdout + r.stderr).strip()

    def members(s, via):
        st, r, _ = call(s.api(via), "GET", "/v1/admin/status", ADMIN, timeout=10)
        return {(int(m["address"].rsplit(":", 1)[1]) - PORT) // 2: m for m in r["nodes"]} if st == 200 else {}

    def write(s, via, key, n, timeout=10):
        return call(
            s.api(via),
            "POST",
            "/v1/traces",
            key,
            request([span(n, n, {"text": "hello " + prose(20)})]),
            timeout=timeout,
        )

    def total(s, via, key, timeout=10):
        st, r, _ = call(
            s.api(via), "POST", "/v1/search", key, {"q": "hello", "count": True, "limit": 0}, timeout=timeout
        )
        return r["total"] if st == 200 else (st, r)

    def log(s, i):
        return open(f"{s.dir}/node{i}.log").read()


def own_names():
    """Runs this script again with a network and an /etc/hosts of its own. It needs root."""
    if not E("OWN_NAMES"):
        os.execvpe(
            "unshare",
            ["unshare", "-n", "-m", "--propagation", "private", sys.executable, *sys.argv],
            {**os.environ, "OWN_NAMES": "1"},
        )
    subprocess.run("ip link set lo up", shell=True, check=True)


class Gate:
    """A TCP proxy on loopback. While `shut` it drops every connection."""

    def __init__(s, port, to):
        s.shut, s.to, s.server = False, to, socket.create_server(("127.0.0.1", port))
        threading.Thread(target=s.run, daemon=True).start()

    def run(s):
        while True:
            a = s.server.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", s.to))
            except OSError:
                a.close()
                continue
            for x, y in ((a, b), (b, a)):
                x.setsockopt(6, socket.TCP_NODELAY, 1)
                threading.Thread(target=s.pipe, args=(x, y), daemon=True).start()

    def pipe(s, x, y):
        try:
            while (data := x.recv(65536)) and not s.shut:
                y.sendall(data)
        except OSError:
            pass
        for z in (x, y):
            try:
                z.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        x.close()

"""For scripts that test a binary: a three-node cluster on loopback, OTLP by hand, and a quiet team. Environment: PORT
(the first of 100), NODE_CORES and LOAD_CORES (lists with commas), and TMPDIR.
"""

import collections
import glob
import http.client
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time

E = os.environ.get


def cores(s):
    return set(map(int, s.split(",")))


NODE, LOAD, PORT = E("NODE_CORES"), E("LOAD_CORES"), int(E("PORT"))
os.sched_setaffinity(0, cores(LOAD))
NOW = time.time_ns()
now = time.monotonic


def vi(n):
    o = bytearray()
    while n > 127:
        o.append(n & 127 | 128)
        n >>= 7
    o.append(n)
    return bytes(o)


def ld(f, b):
    if isinstance(b, str):
        b = b.encode()
    return vi(f << 3 | 2) + vi(len(b)) + b


def kv(k, v, f=9):
    return ld(f, ld(1, k) + ld(2, b"\x18" + vi(v) if isinstance(v, int) else ld(1, v)))


def span(trace, sid, attrs=b"", name="op", start=None, end=None):
    start = NOW + sid if start is None else start
    if isinstance(attrs, dict):
        attrs = b"".join(kv(k, v) for k, v in attrs.items())
    return ld(
        2,
        ld(1, trace.to_bytes(16, "big"))
        + ld(2, sid.to_bytes(8, "big"))
        + ld(5, name)
        + b"\x39"
        + struct.pack("<Q", start)
        + b"\x41"
        + struct.pack("<Q", start + 1000 if end is None else end)
        + attrs,
    )


def request(spans, service="svc"):
    return ld(1, ld(1, kv("service.name", service, 1)) + ld(2, b"".join(spans)))


_r = random.Random(1)
WORDS = ["".join(_r.choices("abcdefghijklmnopqrstuvwxyz", k=_r.randint(2, 9))) for _ in range(20000)]
_W = list(__import__("itertools").accumulate(1 / (i + 1) for i in range(len(WORDS))))


def prose(n, r=random):
    return " ".join(r.choices(WORDS, cum_weights=_W, k=n))


_local = threading.local()


def call(port, method, path, token, body=None, headers=None, timeout=60):
    """(status, reply, seconds); the status is the exception's name if there was no whole reply."""
    conns = _local.__dict__.setdefault(os.getpid(), {})
    t = now()
    h = {
        "Authorization": f"Bearer {token}",
        "Content-Type": "application/x-protobuf" if isinstance(body, bytes) else "application/json",
        **(headers or {}),
    }
    if isinstance(body, dict):
        body = json.dumps(body)
    for again in (port in conns, False):
        c = conns.setdefault(port, http.client.HTTPConnection("127.0.0.1", port, timeout=timeout))
        try:
            if c.sock:
                c.sock.settimeout(timeout)
            c.request(method, path, body, h)
            r = c.getresponse()
            data = r.read()
            took = now() - t
            return (
                r.status,
                json.loads(data) if "json" in r.getheader("content-type", "") and data and "X-Raw" not in h else data,
                took,
            )
        except (OSError, http.client.HTTPException) as e:
            conns.pop(port).close()
            if not again or now() - t > 0.2:
                return type(e).__name__, None, now() - t


def libfaketime():
    return (glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or untested("libfaketime is not installed"))[0]


def insist(send, secs):
    """Repeats `send` for so long after a 429, a 503 or a broken connection."""
    end = now() + secs
    while True:
        r = send()
        if (isinstance(r[0], int) and r[0] not in (429, 503)) or now() > end:
            return r
        time.sleep(0.3)


class Cluster:
    def __init__(s, memory="1GiB", flags=(), latency="30-100", fail=0.005):
        s.bin, s.dir = sys.argv[1], f"{tempfile.gettempdir()}/stress-{PORT}-{os.getpid()}"
        os.makedirs(s.dir)
        s.ports, s.store, s.flags, s.turn = (
            [PORT + 2 * i for i in range(3)],
            PORT + 10,
            ["--memory-limit", memory, "--disk-cache", "256MiB", *flags],
            0,
        )
        s.env = {
            "PATH": E("PATH"),
            "TIDEWRACK_SECRET": "ab" * 32,
            "TIDEWRACK_ADMIN_TOKEN": "cd" * 32,
            "AWS_ACCESS_KEY_ID": "local",
            "AWS_SECRET_ACCESS_KEY": "localsecret",
        }
        s.nodes, s.extra = [], []
        s.latency, s.fail = latency, fail

    def spawn(s, name, where, *args):
        return subprocess.Popen(
            ["taskset", "-c", where, s.bin, *map(str, args)],
            env=s.env,
            stdout=open(f"{s.dir}/{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def start(s, i):
        return s.spawn(
            f"node{i}",
            NODE,
            "node",
            "--data-dir",
            f"{s.dir}/n{i}",
            "--store-url",
            f"http://127.0.0.1:{s.store}/b",
            "--port",
            s.ports[i],
            "--peer-port",
            s.ports[i] + 1,
            "--seeds",
            ",".join(f"127.0.0.1:{p + 1}" for p in s.ports),
            "--cores",
            E("CORES", 2),
            *s.flags,
        )

    def start_store(s):
        place = ["--dir", f"{s.dir}/store", "--listen", f"127.0.0.1:{s.store}"]
        s.extra.append(s.spawn("store", LOAD, "store", *place, "--latency-ms", s.latency, "--fail-rate", s.fail))

    def __enter__(s):
        s.start_store()
        s.nodes = [s.start(i) for i in range(3)]
        if not s.ready():
            s.__exit__()
            raise SystemExit("the cluster did not start")
        return s

    def ready(s, secs=40):
        return wait(lambda: all(call(p, "GET", "/readyz", "")[0] == 200 for p in s.ports), secs)

    def __exit__(s, *_):
        if E("LOGS"):
            print(s.logs())
        for p in s.nodes + s.extra:
            p.kill()
        for p in s.nodes + s.extra:
            getattr(p, "wait", None) and p.wait()
        shutil.rmtree(s.dir, ignore_errors=True)

    def logs(s, n=6):
        return "\n".join(
            f"  node{i}: {l[:260].rstrip()}"
            for i in range(3)
            for l in [l for l in open(f"{s.dir}/node{i}.log") if "INFO" not in l][-n:]
        )

    def port(s):
        s.turn += 1
        return s.ports[s.turn % 3]

    def ask(s, method, path, key, body=None, node=None, secs=30, headers=None, timeout=70):
        return insist(
            lambda: call(s.port() if node is None else s.ports[node], method, path, key, body, headers, timeout), secs
        )

    def must(s, *a, **k):
        st, r, _ = s.ask(*a, **k)
        if st != 200:
            untested(f"{a[0]} {a[1]} got {st} {r}")
        return r

    def admin(s, method, path, body=None, timeout=60):
        return call(s.port(), method, "/v1/admin" + path, "cd" * 32, body, timeout=timeout)

    def team(s, name):
        for n in range(20):
            st, r, _ = s.admin("POST", "/teams", {"name": name + "_" * n})
            if st == 200:
                return r["api_key"]
            time.sleep(0.3)

    def info(s, name):
        st, r, _ = s.admin("GET", "/status")
        return r["teams"].get(name) if st == 200 else st

    def put(s, key, body, tries=1, headers=None):
        for n in range(tries):
            r = call(s.port(), "POST", "/v1/traces", key, body, headers)
            if r[0] in (200, 400, 413) or n == tries - 1:
                return r
            time.sleep(1)

    def search(s, key, timeout=60, **body):
        return call(s.port(), "POST", "/v1/search", key, body, timeout=timeout)

    def flush(s, timeout=60):
        st, _, t = s.admin("POST", "/flush", {}, timeout)
        return st, round(t, 1)

    def compact(s, secs=60):
        t = now()
        s.admin("POST", "/compact", {})
        return wait(lambda: (s.admin("GET", "/status")[1] or {}).get("compactions_pending") == 0, secs), round(
            now() - t, 1
        )

    def faults(s, **f):
        call(s.store, "PUT", "/_faults", "", f)

    def mem(s, what="VmHWM"):
        return [
            next((int(l.split()[1]) >> 10 for l in open(f"/proc/{p.pid}/status") if l.startswith(what)), -1)
            if p.poll() is None
            else -1
            for p in s.nodes
        ]

    def cpu(s):
        return (
            sum(sum(map(int, open(f"/proc/{p.pid}/stat").read().split()[13:15])) for p in s.nodes if p.poll() is None)
            / 100
        )

    def metrics(s, *words):
        return [
            {
                l.split()[0].replace("tidewrack_", ""): l.split()[1]
                for l in (call(p, "GET", "/metrics", "")[1] or b"").decode().splitlines()
                if l[0] != "#" and any(w in l for w in words)
            }
            for p in s.ports
        ]


def wait(test, secs):
    end = now() + secs
    while not test():
        if now() > end:
            return False
        time.sleep(0.25)
    return True


def threads(n, f):
    ts = [threading.Thread(target=f, args=(i,), daemon=True) for i in range(n)]
    [t.start() for t in ts]
    [t.join() for t in ts]


def brief(r):
    st, b, t = r
    if st == 200 and isinstance(b, dict) and "hits" in b:
        x = b["stats"]
        return f"200 {t:.3f}s hits={len(b['hits'])} total={b.get('total')} cpu={x['cpu_ms']}ms segs={x['segments_read']}/{x['segments']} reqs={x['store_requests']} rounds={x['read_rounds']}"
    return f"{st} {t:.3f}s {str(b)[:170] if st != 200 else len(b)}"


def clients(n, secs, ask):
    """n clients ask for so long, and wait 1 s after a refusal. Returns how often each status came."""
    seen, end = collections.Counter(), now() + secs

    def one(_):
        while now() < end:
            st = ask()[0]
            seen[st] += 1
            if st != 200:
                time.sleep(1)

    threads(n, one)
    return dict(seen)


def trace(c, key, id, method="GET"):
    return call(c.port(), method, "/v1/traces/%032x" % id, key, headers={"Accept": "application/x-protobuf"})


def verdict(bad, figure, slow=False):
    print(("FAULT: " if bad else "SLOW: " if slow else "ok: ") + figure)
    sys.exit(int(bool(bad or slow)))


CONTROL = bool(E("CONTROL"))


class Skewed(Cluster):
    def __init__(s, clocks=None, **more):
        """clocks: {node: offset}, such as {0: '-2h'}."""
        super().__init__(**more)
        s.clocks = clocks or {}

    def start(s, i):
        env = s.env
        if s.clocks.get(i):
            s.env = {**env, "LD_PRELOAD": libfaketime(), "FAKETIME": s.clocks[i], "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        try:
            return super().start(i)
        finally:
            s.env = env


def untested(why):
    print(f"the trigger did not fire: {why}")
    sys.exit(2)

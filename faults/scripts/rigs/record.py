"""A cluster whose nodes each have a private network namespace, so that links can be cut. It needs root, nft and
aiohttp. Call enter() first. Environment: PORT, NODE_CORES, LOAD_CORES, TMPDIR.
"""

import asyncio
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time

import aiohttp

E = os.environ.get
CONTROL = bool(E("CONTROL"))
NET = "10.74.0"
HUB = NET + ".1"
HTTP = int(E("PORT", 7400))
PEER, STORE = HTTP + 1, HTTP + 10
ADMIN = "ad" * 16
NODE, LOAD = E("NODE_CORES"), E("LOAD_CORES")
T0 = time.monotonic()
sleep = asyncio.sleep
PB = {"Content-Type": "application/x-protobuf"}


def now():
    return time.monotonic() - T0


def enter():
    if not E("RECORD_INSIDE"):
        os.environ["RECORD_INSIDE"] = "1"
        os.execvp("taskset", ["taskset", "-c", LOAD, "unshare", "-n", "-m", sys.executable, "-u", *sys.argv])


def sh(*a, stdin=None):
    return subprocess.run(list(map(str, a)), input=stdin, text=True, check=True)


def say(*a):
    print(f"{now():7.2f}", *a, flush=True)


def verdict(bad, figure):
    print(("FAULT: " if bad else "ok: ") + figure)
    sys.exit(int(bool(bad)))


def untested(why):
    print("not tested: " + why)
    sys.exit(2)


class Node:
    def __init__(s, lab, i):
        s.i, s.ip, s.ns, s.dir = i, f"{NET}.{10 + i}", f"{lab.dir}/record-net{i}", f"{lab.dir}/d/n{i}"
        s.url, s.p, s.rules, s.opts, s.env, s.zone = f"http://{s.ip}:{HTTP}", None, "", [], {}, "abc"[i % 3]

    def __repr__(s):
        return f"n{s.i}"

    def signal(s, how):
        if s.p and s.p.poll() is None:
            s.p.send_signal(how)

    def inside(s, *a, **k):
        sh("nsenter", f"--net={s.ns}", *a, **k)

    def peak(s):
        try:
            return int(open(f"/proc/{s.p.pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10
        except (OSError, IndexError, AttributeError):
            return 0


class Lab:
    def __init__(s, n, opts=(), zones=False, cores=2, keep=None):
        s.bin, s.n, s.opts, s.zones, s.cores, s.keep = (
            os.path.abspath(sys.argv[1]),
            n,
            list(opts),
            zones,
            cores,
            keep or E("KEEP"),
        )
        s.dir = f"{tempfile.gettempdir()}/record-{s.keep or os.getpid()}"
        s.nodes, s.all, s.problems, s.store, s.http, s.peak = [], [], [], None, None, 0
        s.env = {
            "PATH": E("PATH"),
            "TIDEWRACK_SECRET": "se" * 16,
            "TIDEWRACK_ADMIN_TOKEN": ADMIN,
            "AWS_ACCESS_KEY_ID": "local",
            "AWS_SECRET_ACCESS_KEY": "localsecret",
            "TIDEWRACK_LOG": E("TIDEWRACK_LOG", "info"),
        }

    def problem(s, *a):
        s.problems.append((now(), *map(str, a)))
        say("PROBLEM", *a)

    async def __aenter__(s):
        assert E("RECORD_INSIDE")
        try:
            shutil.rmtree(s.dir, ignore_errors=True)
            os.makedirs(s.dir + "/d")
            sh("mount", "-t", "tmpfs", "-o", "size=4g", "record", s.dir + "/d")
            sh(
                "ip",
                "-batch",
                "-",
                stdin=f"link set lo up\nlink add br0 address 02:00:00:00:00:01 type bridge\naddr add {HUB}/24 dev br0\nlink set br0 up\n",
            )
            s.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
            s.start_store()
            for _ in range(s.n):
                s.add()
            s.seeds = ",".join(f"{n.ip}:{PEER}" for n in s.nodes[: 5 if s.n >= 5 else 3 if s.n >= 3 else 1])
            for n in s.nodes:
                s.start(n)
            if not await s.ready():
                untested("the cluster did not start")
        except BaseException:
            await s.__aexit__()
            raise
        return s

    def start_store(s):
        s.store = subprocess.Popen(
            [
                "taskset",
                "-c",
                NODE,
                s.bin,
                "store",
                "--dir",
                s.dir + "/d/store",
                "--listen",
                f"{HUB}:{STORE}",
                "--latency-ms",
                "30-100",
                "--fail-rate",
                "0.005",
            ],
            env={"PATH": E("PATH")},
            stdout=open(s.dir + "/store.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def add(s):
        n = Node(s, len(s.all))
        s.nodes.append(n)
        s.all.append(n)
        open(n.ns, "w").close()
        sh("unshare", f"--net={n.ns}", "true")
        sh(
            "ip",
            "-batch",
            "-",
            stdin=f"link add v{n.i} type veth peer name eth0 netns {n.ns}\nlink set v{n.i} master br0 up\n",
        )
        n.inside("ip", "-batch", "-", stdin=f"link set lo up\naddr add {n.ip}/24 dev eth0\nlink set eth0 up\n")
        return n

    def start(s, n):
        a = [
            "taskset",
            "-c",
            NODE,
            "nsenter",
            f"--net={n.ns}",
            s.bin,
            "node",
            "--data-dir",
            n.dir,
            "--store-url",
            f"http://{HUB}:{STORE}/b",
            "--seeds",
            s.seeds,
            "--host",
            n.ip,
            "--port",
            HTTP,
            "--peer-port",
            PEER,
            "--allow-plaintext",
            "--memory-limit",
            "1GiB",
            "--cores",
            s.cores,
            "--disk-cache",
            E("DISK_CACHE", "32MiB"),
            *(["--zone", n.zone] if s.zones else []),
            *s.opts,
            *n.opts,
        ]
        log = open(f"{s.dir}/n{n.i}.log", "a")
        log.write(f"== start at {now():.2f}\n")
        log.flush()
        n.p = subprocess.Popen(
            list(map(str, a)), env=s.env | n.env | {"SKEW_FILE": f"{s.dir}/skew{n.i}"}, stdout=log, stderr=log
        )

    async def stop(s, n, how=signal.SIGKILL, wipe=False):
        s.peak = max(s.peak, n.peak())
        p, n.p = n.p, None
        t = now()
        if p and p.poll() is None:
            p.send_signal(how)
            try:
                while p.poll() is None:
                    await sleep(0.01)
                    if now() - t > 75:
                        s.problem("does not stop", n)
                        break
            finally:
                p.kill()
                p.wait()
            if how == signal.SIGTERM and p.returncode:
                s.problem("exit status", n, p.returncode)
        elif p:
            s.problem("died", n, p.returncode)
        if wipe:
            await asyncio.to_thread(shutil.rmtree, n.dir, True)

    async def firewall(s, rules):
        def one(n):
            body = "".join(f"add rule inet f i {r}\n" for r in rules.get(n, []))
            if body != n.rules:
                n.inside(
                    "nft",
                    "-f",
                    "-",
                    stdin="flush ruleset\nadd table inet f\nadd chain inet f i { type filter hook input priority 0; }\n"
                    + body,
                )
                n.rules = body

        await asyncio.gather(*(asyncio.to_thread(one, n) for n in s.all))

    async def cut(s, pairs, match="", then="drop"):
        """Each (a, b) drops what b gets from a. An empty list heals all."""
        r = {}
        for a, b in pairs:
            r.setdefault(b, []).append(f"ip saddr {a.ip} {match} {then}")
        await s.firewall(r)

    async def store_faults(s, **c):
        async with s.http.put(
            f"http://{HUB}:{STORE}/_faults",
            json={"latency_ms": "30-100", "fail_rate": 0.005, "fail_with": [], "outage": False, "read_limit": 0} | c,
        ) as r:
            assert r.status < 300, await r.text()

    async def call(s, n, method, path, token=None, timeout=10, headers=None, **k):
        h = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        try:
            async with s.http.request(
                method, n.url + path, headers=h, timeout=aiohttp.ClientTimeout(total=timeout, ceil_threshold=1e9), **k
            ) as r:
                b = await r.read()
                return r.status, (json.loads(b) if "json" in r.content_type and b else b)
        except (TimeoutError, aiohttp.ClientError, OSError) as e:
            return 0, type(e).__name__

    async def admin(s, method, path, tries=30, timeout=70, via=None, **k):
        for _ in range(tries):
            st, b = await s.call(
                via or random.choice([n for n in s.nodes if n.p]),
                method,
                "/v1/admin" + path,
                ADMIN,
                timeout=timeout,
                **k,
            )
            if st in (200, 400, 404, 409):
                break
            await sleep(0.5)
        return st, b

    async def team(s, name):
        return (
            await s.admin("POST", "/teams", json={"name": name}, headers={"Idempotency-Key": os.urandom(16).hex()})
        )[1]["api_key"]

    async def put(s, n, key, spans, **k):
        return await s.call(n, "POST", "/v1/traces", key, headers=PB, data=request(spans), **k)

    async def search(s, n, key, timeout=10, **b):
        return await s.call(n, "POST", "/v1/search", key, timeout, json=b)

    async def metrics(s, n):
        st, b = await s.call(n, "GET", "/metrics")
        return (
            {
                l.rsplit(" ", 1)[0].replace("tidewrack_", ""): float(l.rsplit(" ", 1)[1])
                for l in b.decode().splitlines()
                if l[0] != "#"
            }
            if st == 200
            else {}
        )

    async def ready(s, nodes=None, patience=100):
        t = now()
        nodes = nodes or s.nodes
        while True:
            for n in nodes:
                if n.p and n.p.poll() is not None:
                    s.problem("died", n, n.p.returncode, open(f"{s.dir}/n{n.i}.log").read()[-400:])
                    await sleep(2)
                    s.start(n)
            rs = await asyncio.gather(*(s.call(n, "GET", "/readyz", timeout=2) for n in nodes))
            bad = {n: r[1] for n, r in zip(nodes, rs) if r[0] != 200}
            if not bad:
                return True
            if now() - t > patience:
                s.problem("not ready", bad)
                return False
            await sleep(0.2)

    async def __aexit__(s, *_):
        for n in s.all:
            await s.stop(n)
        if s.store:
            s.store.kill()
            s.store.wait()
        if s.http:
            await s.http.close()
        for m in [n.ns for n in s.all] + [s.dir + "/d"]:
            subprocess.run(["umount", "-l", m], check=False)
        if not s.keep:
            shutil.rmtree(s.dir, ignore_errors=True)


def pairs(a, b):
    return [(x, y) for x in a for y in b if x is not y]


def both(a, b):
    return pairs(a, b) + pairs(b, a)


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


def span(trace, sid, start, end, attrs, name="op", parent=0, status=0):
    return (
        ld(1, trace.to_bytes(16, "big"))
        + ld(2, sid.to_bytes(8, "big"))
        + (ld(4, parent.to_bytes(8, "big")) if parent else b"")
        + ld(5, name)
        + b"\x39"
        + struct.pack("<Q", start)
        + b"\x41"
        + struct.pack("<Q", end)
        + b"".join(kv(k, v) for k, v in attrs.items())
        + (ld(15, b"\x18" + vi(status)) if status else b"")
    )


def request(spans, service="svc"):
    return ld(1, ld(1, kv("service.name", service, 1)) + ld(2, b"".join(ld(2, b) for b in spans)))

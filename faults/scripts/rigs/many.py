"""Clusters of any size, whose nodes can have cores of their own."""

import collections
import json
import multiprocessing as mp
import os
import random
import subprocess
import time

from rigs.base import LOAD, NODE, PORT, Cluster, E, call, cores, now, threads


class Many(Cluster):
    """n nodes. With at least n cores in NODE_CORES each has its own, and otherwise they share all. extra(i) gives node i's own flags."""

    def __init__(s, n, memory="1GiB", flags=(), own=lambda i: (), apart=True, **more):
        super().__init__(memory, flags, **more)
        s.ports, s.store, s.own = [PORT + 2 * i for i in range(n)], PORT + 2 * n, own
        if "--disk-cache" in flags:
            del s.flags[2:4]
        cs = sorted(cores(NODE))
        each = len(cs) // n if apart else 0
        s.where = [",".join(map(str, cs[i * each : (i + 1) * each])) if each else NODE for i in range(n)]
        s.cores = E("CORES", each or 2)

    def start(s, i):
        seeds = s.ports[: 5 if len(s.ports) >= 5 and not E("SEEDS3") else 3]
        return s.spawn(
            f"node{i}",
            s.where[i],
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
            ",".join(f"127.0.0.1:{p + 1}" for p in seeds),
            "--cores",
            s.cores,
            *s.flags,
            *s.own(i),
        )

    def __enter__(s):
        if E("TIDEWRACK_LOG"):
            s.env["TIDEWRACK_LOG"] = E("TIDEWRACK_LOG")
        s.start_store()
        s.nodes = [s.start(i) for i in range(len(s.ports))]
        if not s.ready(60):
            s.__exit__()
            raise SystemExit("the cluster did not start")
        return s

    def __exit__(s, *a):
        if E("KEEP_LOGS"):
            subprocess.run(f"mkdir -p {E('KEEP_LOGS')}; cp {s.dir}/*.log {E('KEEP_LOGS')}", shell=True, check=False)
        super().__exit__(*a)

    def port(s):
        s.turn += 1
        return s.ports[s.turn % len(s.ports)]

    def sample(s):
        """Each node's metrics as numbers, with its CPU time; None for one that does not answer."""

        def one(i):
            st, body, _ = call(s.ports[i], "GET", "/metrics", "", timeout=1.5)
            if st != 200:
                return
            out[i] = {
                l.rsplit(" ", 1)[0].replace("tidewrack_", "").replace('"', ""): float(l.rsplit(" ", 1)[1])
                for l in body.decode().splitlines()
                if l[0] != "#" and "_bucket{" not in l
            }
            out[i]["cpu"] = sum(map(int, open(f"/proc/{s.nodes[i].pid}/stat").read().split()[13:15])) / 100

        out = [None] * len(s.ports)
        threads(len(out), one)
        return out

    def fleet(s, *args, lead=12):
        """Starts the harness, which lies beside the binary. Returns it and the Unix time of its second 0."""
        at = int(time.time()) + lead
        p = subprocess.Popen(
            [
                "taskset",
                "-c",
                LOAD,
                E("HARNESS", os.path.dirname(s.bin) + "/tidewrack-harness"),
                "fleet",
                "--urls",
                ",".join(f"http://127.0.0.1:{p}" for p in s.ports),
                "--out",
                f"{s.dir}/report.json",
                "--start-at",
                str(at),
                *map(str, args),
            ],
            env=s.env,
            stdout=open(f"{s.dir}/fleet.log", "w"),
            stderr=subprocess.STDOUT,
        )
        s.extra.append(p)
        return p, at


def raw(method, path, key, body=b"", kind="application/json", more=""):
    if not isinstance(body, bytes):
        body = (body if isinstance(body, str) else json.dumps(body, separators=(",", ":"))).encode()
    return (
        f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\nContent-Type: {kind}\r\n{more}Content-Length: {len(body)}\r\n\r\n".encode()
        + body
    )


def flood(c, make, at_once, secs, procs=2):
    """So many connections each send make(n), and the next when the reply has come. Returns how often each status came."""
    import asyncio

    def run(p, q):
        os.nice(5)
        seen = collections.Counter()
        random.seed()

        async def one(i):
            n = (p * 10_000 + i) * 1_000_000
            while now() < end:
                try:
                    r, w = await asyncio.open_connection("127.0.0.1", c.ports[i % len(c.ports)])
                    while now() < end:
                        n += 1
                        w.write(make(n))
                        head = (await r.readuntil(b"\r\n\r\n")).lower()
                        seen[int(head[9:12])] += 1
                        await r.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
                except (OSError, EOFError, IndexError):
                    seen["broken"] += 1
                    await asyncio.sleep(0.1)

        async def all():
            await asyncio.wait([asyncio.create_task(one(i)) for i in range(at_once // procs)], timeout=secs + 1)

        asyncio.run(all())
        q.put(seen)

    end, q = now() + secs, mp.SimpleQueue()
    ps = [mp.Process(target=run, args=(p, q), daemon=True) for p in range(procs)]
    [p.start() for p in ps]
    return lambda: dict(sum((q.get() for _ in ps), collections.Counter()))

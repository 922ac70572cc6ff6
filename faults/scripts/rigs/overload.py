"""For the overload_*.py scripts: nodes on cores of their own, bystanders, and floods. With two LOAD_CORES, the store
and the bystanders have the first and a flood's clients the second, so that those don't slow the bystanders' client.
"""

import asyncio
import collections
import heapq
import json
import multiprocessing as mp
import os
import random
import re
import resource
import select
import socket
import struct
import threading
import time

from rigs.base import LOAD, WORDS, E, cores, now, prose, request, span, untested
from rigs.many import Many, raw

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
CALM, LOUD = {min(cores(LOAD))}, (cores(LOAD) - {min(cores(LOAD))}) or cores(LOAD)
PB = "application/x-protobuf"


def pct(xs, p):
    xs = sorted(xs)
    return xs[min(len(xs) - 1, int(p / 100 * len(xs)))] if xs else float("nan")


class Site(Many):
    def spawn(s, name, where, *args):
        return super().spawn(name, str(min(CALM)) if name == "store" else where, *args)

    def fill(s, key, spans, words=100, per_trace=10, first=0, each=1000):
        for n in range(first, first + spans, each):
            body = request(
                [
                    span(i // per_trace + 1, i + 1, {"text": prose(words), "n": i % 9973, "user": f"u{i % 5000}"})
                    for i in range(n, min(first + spans, n + each))
                ]
            )
            if s.put(key, body, 10)[0] != 200:
                untested("the spans were not saved")

    def delta(s, a, b, *words):
        return {
            k: round(v, 2)
            for k in b[0] or ()
            if any(w in k for w in words) and (v := sum(y.get(k, 0) - x.get(k, 0) for x, y in zip(a, b) if x and y))
        }


async def exchange(r, w, data):
    w.write(data)
    head = (await r.readuntil(b"\r\n\r\n")).lower()
    if b"content-length: " in head:
        return int(head[9:12]), await r.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
    body = b""
    while n := int(await r.readline(), 16):
        body += (await r.readexactly(n + 2))[:-2]
    await r.readline()
    return int(head[9:12]), body


class Pool:
    """Connections that are kept, and a new one whenever all are busy."""

    def __init__(s, tls=None):
        s.idle, s.tls = collections.defaultdict(list), tls

    async def open(s, port):
        return await asyncio.open_connection("127.0.0.1", port, ssl=s.tls)

    async def warm(s, ports, n):
        for i in range(n):
            s.idle[ports[i % len(ports)]].append(await s.open(ports[i % len(ports)]))

    async def ask(s, port, data):
        try:
            conn = s.idle[port].pop() if s.idle[port] else await s.open(port)
            reply = await exchange(*conn, data)
            s.idle[port].append(conn)
            return reply
        except (OSError, EOFError, ValueError):
            return 0, b""


class Bystanders:
    """Other teams' requests, on a schedule, in a process of their own. kinds is {name: (how many a second, make(n))}."""

    def __init__(s, c, kinds, ports=None, tls=None):
        s.q, s.rows = mp.SimpleQueue(), []
        p = mp.Process(target=s.run, args=(ports or c.ports, kinds, tls), daemon=True)
        p.start()
        c.extra.append(p)
        s.p = p
        threading.Thread(target=lambda: [s.rows.append(s.q.get()) for _ in iter(int, 1)], daemon=True).start()

    def run(s, ports, kinds, tls):
        os.sched_setaffinity(0, CALM)
        pool, live = Pool(tls), set()
        random.seed()

        async def one(kind, data, port):
            t = now()
            st, body = await pool.ask(port, data)
            took = now() - t
            s.q.put(
                (
                    kind,
                    t,
                    st,
                    took * 1e3,
                    json.loads(body).get("stats")
                    if st == 200 and body[:1] == b"{"
                    else body[:200]
                    if st != 200
                    else None,
                )
            )

        async def each(kind, rate, make):
            for n in range(10**6):
                await asyncio.sleep(random.uniform(0.5, 1.5) / rate)
                t = asyncio.create_task(one(kind, make(n), random.choice(ports)))
                live.add(t)
                t.add_done_callback(live.discard)

        async def all():
            await pool.warm(ports, 30)
            await asyncio.gather(*(each(k, *v) for k, v in kinds.items()))

        asyncio.run(all())

    def of(s, kind, a, b):
        """Of those sent from a to b. A refused one counts as slower than any other. `inside` is the median by the node's own clock."""
        rows = [r for r in list(s.rows) if r[0] == kind and a <= r[1] < b]
        t = [r[3] if r[2] == 200 else 1e5 for r in rows]
        x = [r[4] for r in rows if r[2] == 200 and r[4]]
        out = {
            "n": len(rows),
            "p50": round(pct(t, 50), 1),
            "p90": round(pct(t, 90), 1),
            "refused": sum(r[2] != 200 for r in rows),
        }
        if x:
            out |= {
                "inside": round(pct([sum(y["waits_ms"].values()) for y in x], 50), 1),
                "reads": pct([y["store_requests"] for y in x], 50),
                "stages": {
                    k: v
                    for g in ("stages_ms", "waits_ms")
                    for k in x[0][g]
                    if (v := round(pct([y[g][k] for y in x], 50), 1))
                },
            }
        if out["refused"]:
            out["why"] = next((r[2], r[4]) for r in rows if r[2] != 200)
        return out


def quiet_teams(c, n=3, spans=300):
    keys = [c.team(f"quiet{i}") for i in range(n)]
    for k in keys:
        c.fill(k, spans)
    return keys


def search(key, **body):
    return raw("POST", "/v1/search", key, body)


def top20(keys):
    return lambda n: search(keys[n % len(keys)], q=WORDS[n % 2])


MARK = 0x7171717171717171


def storm(ports, make, at_once, secs, pause=0, obey=False, reconnect=False):
    """So many connections each send make(n), and the next `pause` seconds after the reply, or with `obey` after a refusal's hint.
    Returns a function that waits for the end, and gives how often each status came."""

    def run(q):
        os.sched_setaffinity(0, LOUD)
        os.nice(5)
        random.seed()
        seen, ep, conns, timers, n = collections.Counter(), select.epoll(), {}, [], random.getrandbits(40) << 20

        def connect(i):
            s = socket.socket()
            s.setblocking(False)
            s.setsockopt(6, socket.TCP_NODELAY, 1)
            s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            s.connect_ex(("127.0.0.1", ports[i % len(ports)]))
            conns[s.fileno()] = [s, i, None, b"", None, 0]
            ep.register(s, select.EPOLLOUT)

        def close(c, after):
            del conns[c[0].fileno()]
            c[0].close()
            heapq.heappush(timers, (now() + after, c[1], None))

        def send(c, waited=False):
            nonlocal n
            if not c[2]:
                n += 1
                c[2] = memoryview(make(n))
            try:
                c[2] = c[2][c[0].send(c[2]) :]
            except BlockingIOError:
                pass
            except OSError:
                seen["broken"] += 1
                return close(c, 0.1)
            if bool(c[2]) != waited:
                ep.modify(c[0], select.EPOLLOUT if c[2] else select.EPOLLIN)

        for i in range(at_once):
            heapq.heappush(timers, (now() + i / 10000, i, None))
        while now() < end:
            while timers and timers[0][0] <= now():
                _, i, c = heapq.heappop(timers)
                (c[0].fileno() >= 0 and send(c)) if c else connect(i)
            for fd, ev in ep.poll(min(0.05, max(0, timers[0][0] - now())) if timers else 0.05):
                if not (c := conns.get(fd)):
                    continue
                if ev & select.EPOLLOUT:
                    send(c, True)
                    continue
                try:
                    got = c[0].recv(1 << 17)
                except BlockingIOError:
                    continue
                except OSError:
                    got = b""
                if not got:
                    seen["broken"] += 1
                    close(c, 0.1)
                    continue
                if c[4] is None:
                    c[3] += got
                    head, found, got = c[3].partition(b"\r\n\r\n")
                    if not found:
                        continue
                    at = head.find(b"content-length: ")
                    c[3], c[4], c[5] = b"", int(head[at + 16 :].split(b"\r")[0]) if at > 0 else -1, int(head[9:12])
                if c[4] < 0:
                    c[3] = (c[3] + got[-7:])[-7:]
                    done = c[3] in (b"\r\n0\r\n\r\n", b"0\r\n\r\n")
                else:
                    c[4] -= len(got)
                    done = not c[4]
                if not done:
                    continue
                seen[c[5]] += 1
                c[3], c[4], after = b"", None, pause
                if c[5] != 200 and E("SHOW") and seen[c[5]] == 1:
                    print("   ", c[5], got[:200])
                if obey and c[5] in (429, 503):
                    m = re.search(rb'after_ms":(\d+)', got)
                    after = int(m[1]) / 1e3 if m else 1
                if reconnect:
                    close(c, after)
                elif after:
                    heapq.heappush(timers, (now() + after, c[1], c))
                else:
                    send(c)
        q.put(dict(seen))

    end, q = now() + secs, mp.SimpleQueue()
    p = mp.Process(target=run, args=(q,), daemon=True)
    p.start()

    def result():
        p.join()
        return {} if q.empty() else q.get()

    return result


def same(data):
    return lambda n: data


def beside(c, kinds, flood, secs=12, settle=3, judged=None, **more):
    """Times bystanders before a flood, in it (less its first seconds) and after it, and judges promise 6 by the slower unloaded median.
    flood(secs) starts it, and returns a list of what storm() returns."""
    b = Bystanders(c, kinds, **more)
    time.sleep(2)
    t0 = now()
    time.sleep(4)
    t1 = now()
    a = c.sample()
    running = [] if E("CONTROL") else flood(secs)
    t2 = now()
    time.sleep(secs - 0.3)
    z = c.sample()
    seen = [r() for r in running]
    time.sleep(4)
    t3 = now()
    time.sleep(4)
    worst, said = 0, []
    print(
        "the flood got",
        seen,
        "; cores used",
        [round((y["cpu"] - x["cpu"]) / secs, 1) for x, y in zip(a, z) if x and y],
        c.delta(a, z, "door_refusals", "overdue_refusals"),
    )
    for kind in kinds:
        before, during, after = b.of(kind, t0, t1), b.of(kind, t2 + settle, t2 + secs), b.of(kind, t3, t3 + 3)
        print(f"{kind}\n  before {before}\n  during {during}\n  after  {after}")
        base = max(before["p50"], after["p50"])
        if before["p50"] >= 1e5 or not during["n"]:
            untested("the bystanders got no answers without the flood")
        if after["p50"] > 1.5 * before["p50"]:
            base = 1.5 * before["p50"]  # The flood has left work behind.
        if kind in (judged or kinds):
            worst = max(worst, during["p50"] / base)
            median = (
                "most were refused"
                if during["p50"] >= 1e5
                else f"median {during['p50']} ms, {during['p50'] / base:.1f}x"
            )
            said.append(
                f"{kind}: {median} (unloaded {before['p50']} and {after['p50']} ms), {during['refused']} of {during['n']} refused"
            )
    if running and not all(sum(n for st, n in s.items() if st in (200, 429, 503)) for s in seen):
        untested(f"the flood got {seen}")
    return worst > 2, "other teams' " + "; ".join(said)


def big_team(c, name="loud", also=()):
    """40,000 spans of 100 words in four segments. TABLE takes about a third of a CPU-second on them."""
    key = c.team(name)
    for n in range(0, 40000, 1000):
        body = request(
            [
                span(i // 10 + 1, i + 1, {"text": prose(100), "n": i % 9973, "user": f"u{i % 5000}"})
                for i in range(n, n + 1000)
            ]
        )
        if any(c.put(k, body, 10)[0] != 200 for k in (key, *also)):
            untested("the spans were not saved")
        if n % 10000 == 9000:
            c.flush()
    return key


TABLE = {"q": WORDS[0], "limit": 0, "hint": False, "aggregate": {"by": ["@user"], "measures": ["traces", "p99(@n)"]}}


def burst(ports, plan, patience=30, retry=True, warm=0):
    """plan is [(second, request)]. Each is sent then, and again after each hint, for `patience` seconds. Returns, for each,
    (second, seconds until its end, [(status, second of that try, its seconds, stats or None)])."""

    async def one(i, at, data):
        await asyncio.sleep(began + at - now())
        t0, tries = now(), []
        while True:
            t = now()
            st, body = await pool.ask(ports[(i + len(tries)) % len(ports)], data)
            took = now() - t
            tries.append(
                (
                    st,
                    t - began,
                    took,
                    json.loads(body[body.rindex(b'"stats":') + 8 :].split(b',"stages_ms"')[0] + b"}")
                    if st == 200 and b'"stats":' in body
                    else None,
                )
            )
            hint = re.search(rb'after_ms":(\d+)', body) if st != 200 else None
            pause = int(hint[1]) / 1e3 if hint else 0.5
            if st not in (0, 429, 503) or not retry or now() + pause > t0 + patience:
                return at, now() - t0, tries
            await asyncio.sleep(pause)

    async def all():
        nonlocal began
        await pool.warm(ports, warm)
        began, tasks = now(), []
        for i, (at, data) in enumerate(plan):
            if began + at > now() + 0.01:
                await asyncio.sleep(began + at - now() - 0.005)
            tasks.append(asyncio.create_task(one(i, at, data)))
        return await asyncio.gather(*tasks)

    import gc

    pool, began = Pool(), 0
    os.sched_setaffinity(0, LOUD)
    gc.disable()
    try:
        return asyncio.run(all())
    finally:
        os.sched_setaffinity(0, cores(LOAD))
        gc.enable()

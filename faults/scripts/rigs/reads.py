"""A cluster whose links between nodes pass through a proxy, so that each direction can be delayed or held."""

import asyncio
import collections
import http.client
import json
import multiprocessing as mp
import os
import socket
import struct
import threading
import time

from rigs.base import NODE, E, call, now
from rigs.many import Many


class Linked(Many):
    """Node i listens on 127.0.0.1, and is known to its peers as 127.0.0.2, where the proxy listens."""

    def __init__(s, n, **more):
        super().__init__(n, apart=False, **more)
        s.n = n
        s.delays, s.pids = mp.RawArray("d", n * n), mp.RawArray("i", n)

    def start(s, i):
        seeds = ",".join(f"127.0.0.2:{p + 1}" for p in s.ports[: 5 if s.n >= 5 and not E("SEEDS3") else 3])
        p = s.spawn(
            f"node{i}",
            NODE,
            "node",
            "--data-dir",
            f"{s.dir}/n{i}",
            "--store-url",
            f"http://127.0.0.1:{s.store}/b",
            "--host",
            "127.0.0.2",
            "--bind",
            "127.0.0.1",
            "--url",
            f"http://127.0.0.1:{s.ports[i]}",
            "--port",
            s.ports[i],
            "--peer-port",
            s.ports[i] + 1,
            "--seeds",
            seeds,
            "--cores",
            s.cores,
            *s.flags,
            *s.own(i),
        )
        s.pids[i] = p.pid
        return p

    def __enter__(s):
        p = mp.Process(target=lambda: asyncio.run(s.proxy()), daemon=True)
        p.start()
        s.extra.append(p)
        return super().__enter__()

    def link(s, a, b, secs):
        s.delays[a * s.n + b] = secs

    def cut(s, side, secs=1e9):
        for a in side:
            for b in set(range(s.n)) - set(side):
                s.link(a, b, secs)
                s.link(b, a, secs)

    def caller(s, peer, to):
        with socket.socket(
            socket.AF_NETLINK, socket.SOCK_DGRAM, 4
        ) as n:  # sock_diag gives the inode of the caller's socket
            ends = (
                struct.pack(">HH", peer[1], to)
                + socket.inet_aton(peer[0])
                + bytes(12)
                + socket.inet_aton("127.0.0.2")
                + bytes(16)
                + b"\xff" * 8
            )
            n.send(struct.pack("=IHHIIBBBBI", 72, 20, 1, 0, 0, socket.AF_INET, 6, 0, 0, 2**32 - 1) + ends)
            reply = n.recv(4096)
        inode = struct.unpack_from("=I", reply, 84)[0] if reply[4] == 20 else None
        for i, pid in enumerate(s.pids):
            try:
                fds = os.listdir(f"/proc/{pid}/fd")
            except OSError:
                continue
            for fd in fds:
                try:
                    if os.readlink(f"/proc/{pid}/fd/{fd}") == f"socket:[{inode}]":
                        return i
                except OSError:
                    pass

    async def proxy(s):
        loop = asyncio.get_running_loop()

        class End(asyncio.Protocol):
            def __init__(e, to=None):
                e.to, e.q, e.other, e.at, e.timer = to, collections.deque(), None, None, None

            def connection_made(e, t):
                e.t = t
                if e.to is not None:
                    e.task = loop.create_task(e.connect())

            async def connect(e):
                a = s.caller(e.t.get_extra_info("peername"), s.ports[e.to] + 1)
                try:
                    if a is None:
                        raise OSError
                    _, o = await loop.create_connection(End, "127.0.0.1", s.ports[e.to] + 1)
                except OSError:
                    return e.t.abort()
                e.other, o.other, e.at, o.at = o, e, a * s.n + e.to, e.to * s.n + a
                e.pump()
                o.pump()

            def data_received(e, data):
                e.q.append((now(), data))
                if not e.timer:
                    e.pump()

            def connection_lost(e, _):
                e.data_received(None)

            def pump(e):
                e.timer = None
                while e.q and e.other:
                    left = e.q[0][0] + s.delays[e.at] - now()
                    if left > 0:
                        e.timer = loop.call_later(min(left, 0.05), e.pump)
                        return
                    data = e.q.popleft()[1]
                    if data is None:
                        e.other.t.close()
                    elif not e.other.t.is_closing():
                        e.other.t.write(data)

        for i in range(s.n):
            await loop.create_server(lambda i=i: End(i), "127.0.0.2", s.ports[i] + 1)
        await asyncio.Event().wait()

    def ask(s, i, key, timeout=70, **body):
        return call(s.ports[i], "POST", "/v1/search", key, body, timeout=timeout)


class Download:
    """A streamed reply that is read at 400 KB/s, well within the documented pace, until `finish`."""

    def __init__(s, port, key, method, path, body=None):
        h = http.client.HTTPConnection("127.0.0.1", port, timeout=40)
        h.connect()
        h.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        h.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {key}"})
        s.reply, s.parts, s.slow, s.broken = h.getresponse(), [], True, False
        s.status = s.reply.status
        s.thread = threading.Thread(target=s.read, daemon=True)
        s.thread.start()

    def read(s):
        try:
            while part := s.reply.read(65536):
                s.parts.append(part)
                s.slow and time.sleep(0.16)
        except (OSError, http.client.HTTPException):
            s.broken = True

    def finish(s):
        s.slow = False
        s.thread.join()
        return b"".join(s.parts)

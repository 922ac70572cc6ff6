"""For the scripts about promise 5: a watch on the nodes' memory and event loops, and many small teams."""

import multiprocessing as mp
import os
import threading
import time

from rigs.base import E, call, ld, request, span, threads

CONTROL, LIMIT = bool(E("CONTROL")), 1024


def text(s):
    return ld(1, s)


def attr(key, value, f=9):
    return ld(f, ld(1, key) + ld(2, value))


def over(peaks):
    return max(peaks) > LIMIT or min(peaks) < 0


class Watch:
    """Keeps each node's peak memory, and its slowest /healthz. A node that passes `cap` MiB is killed, to spare the machine."""

    def __init__(s, c, cap=3000):
        s.c, s.cap, s.peaks, s.slow = c, cap, mp.Array("i", len(c.ports)), mp.Array("d", len(c.ports))
        p = mp.Process(target=lambda: threads(len(c.ports), s.ping), daemon=True)
        p.start()
        c.extra.append(p)
        threading.Thread(target=s.guard, daemon=True).start()

    def ping(s, i):
        while True:
            st, _, t = call(s.c.ports[i], "GET", "/healthz", "")
            if st == 200:
                s.slow[i] = max(s.slow[i], t)
            time.sleep(0.05)

    def look(s):
        for i, m in enumerate(s.c.mem()):
            s.peaks[i] = max(s.peaks[i], m)
            if m > s.cap:
                s.c.nodes[i].kill()

    def guard(s):
        while True:
            try:
                s.look()
            except OSError:
                pass
            time.sleep(0.1)

    def take(s):
        """(peaks in MiB, longest stalls in s) since the last time."""
        s.look()
        out = list(s.peaks), [round(t, 2) for t in s.slow]
        for i, p in enumerate(s.c.nodes):
            if p.poll() is None:
                open(f"/proc/{p.pid}/clear_refs", "w").write("5")
            s.peaks[i] = s.slow[i] = 0
        return out


def teams(c, n, body=lambda i: request([span(i + 1, i + 1, {"text": "hello world"})]), name="team-%d"):
    keys = [None] * n

    def make(j):
        for i in range(j, n, 24):
            keys[i] = c.team(name % i)
            if body:
                assert c.put(keys[i], body(i), 30)[0] == 200

    threads(24, make)
    return keys


def ids(size):
    """So many bytes of distinct short words, as a tool's listing of ids has."""
    b = bytearray(os.urandom(size).translate(bytes(b"abcdefghijklmnopqrstuvwxyz234567"[i % 32] for i in range(256))))
    b[::7] = b" " * len(b[::7])
    return bytes(b)


def with_keys(n, before, after, first=0):
    """n times `before`, a distinct key of four bytes, and `after`."""
    size = len(before) + 4 + len(after)
    out = bytearray((before + b"...." + after) * n)
    letters = b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-"
    for d in range(4):
        cycle = b"".join(bytes([l]) * 64**d for l in letters)
        out[len(before) + 3 - d :: size] = (cycle * ((first + n) // len(cycle) + 1))[first : first + n]
    return bytes(out)

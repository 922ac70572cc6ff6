"""For scripts about grouped measures: OTLP values of any type by hand, and a loader."""

import struct
import sys
import time

from rigs.base import brief, ld, request, vi


class KV(tuple):
    """A key-value list, as pairs."""


def anyv(v):
    if isinstance(v, bool):
        return b"\x10" + vi(v)
    if isinstance(v, int):
        return b"\x18" + vi(v & (2**64 - 1))
    if isinstance(v, float):
        return b"\x21" + struct.pack("<d", v)
    if isinstance(v, str):
        return ld(1, v)
    if isinstance(v, bytes):
        return ld(7, v)
    if isinstance(v, KV):
        return ld(6, b"".join(attr(k, x, 1) for k, x in v))
    if isinstance(v, list):
        return ld(5, b"".join(ld(1, anyv(x)) for x in v))
    return b""


def attr(k, v, f=9):
    return ld(f, ld(1, k) + ld(2, anyv(v)))


def attrs(d):
    return b"".join(attr(k, v) for k, v in d.items())


def save(c, key, spans, each=2000):
    """Saves encoded spans, so many in each request."""
    batch = []

    def send():
        r = c.put(key, request(batch), 30)
        batch.clear()
        if r[0] != 200:
            print("the spans were not saved:", brief(r))
            sys.exit(2)

    for s in spans:
        batch.append(s)
        if len(batch) == each:
            send()
    if batch:
        send()


def ask(c, key, tries=5, **body):
    """A search without hits, sent again while the reply invites that."""
    for n in range(tries):
        r = c.search(key, 90, **{"limit": 0, "hint": False, **body})
        if r[0] not in (429, 503):
            break
        time.sleep(1.5)
    return r

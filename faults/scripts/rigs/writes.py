"""Shared by the scripts on the write path. Needs numpy."""

import re
import time

import numpy as np

from rigs.base import NOW, WORDS, ld, request, span


def tiny(first, n, service="svc", end=5):
    """A request of the n tiny spans from number `first` on, twenty to a trace. Each ends `end` ns after its start."""
    one = span(1, 1, b"", start=NOW)
    size = len(one)
    a = np.frombuffer(one * n, dtype=np.uint8).reshape(n, size).copy()
    ids = np.arange(first, first + n, dtype=np.uint64)
    column = lambda values, order: values.astype(order).view(np.uint8).reshape(n, 8)
    a[:, 12:20], a[:, 22:30] = column(ids // 20 + 1, ">u8"), column(ids + 1, ">u8")
    a[:, size - 17 : size - 9], a[:, size - 8 :] = (
        column(ids * 1000 + NOW, "<u8"),
        column(ids * 1000 + NOW + end, "<u8"),
    )
    return request([a.tobytes()], service)


_WORDS = np.array([w.encode() for w in WORDS], dtype=object)


def words(size):
    return b" ".join(_WORDS[np.random.randint(0, len(_WORDS), size // 6)])[:size]


def one_span(n, text):
    return request([span(n, n, ld(9, ld(1, "text") + ld(2, ld(1, text))), start=time.time_ns())])


def cause(reply):
    """The message of a refusal."""
    body = reply[1]
    if isinstance(body, dict):
        return body.get("error", {}).get("message", "")[:110]
    return re.sub(r"[^ -~]", "", (body or b"")[4:].split(b"\x1a")[0].decode("latin1"))[:110]

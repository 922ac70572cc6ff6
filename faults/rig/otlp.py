"""OTLP written by hand, so that a test can send what no SDK would, and text to fill it with."""

import itertools
import os
import random
import struct
import time
from collections.abc import Iterable, Mapping

NOW = time.time_ns()
SECOND = 10**9
DAY = 86400 * SECOND

_seeded = random.Random(1)
WORDS = ["".join(_seeded.choices("abcdefghijklmnopqrstuvwxyz", k=_seeded.randint(2, 9))) for _ in range(20000)]
_ZIPF = list(itertools.accumulate(1 / (rank + 1) for rank in range(len(WORDS))))
_LETTERS = bytes(97 + i % 26 for i in range(256))


def prose(words: int, source: random.Random | None = None) -> str:
    return " ".join((source or random).choices(WORDS, cum_weights=_ZIPF, k=words))


def random_words(words: int, letters: int) -> bytes:
    text = bytearray(os.urandom((letters + 1) * words).translate(_LETTERS))
    text[letters :: letters + 1] = b" " * words
    return bytes(text)


def random_ids(size: int) -> str:
    """About `size` bytes of distinct words."""
    return os.urandom(size * 8 // 17).hex(" ", 8)


def varint(number: int) -> bytes:
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes([*out, number])


def field(number: int, content: bytes | str) -> bytes:
    """A length-delimited protobuf field."""
    data = content.encode() if isinstance(content, str) else content
    return varint(number << 3 | 2) + varint(len(data)) + data


def attribute(key: str, value: bytes | str | int, number: int = 9) -> bytes:
    """A text or an integer, as field `number`: 9 in a span, 1 in a resource or a map, 3 in a scope."""
    encoded = b"\x18" + varint(value) if isinstance(value, int) else field(1, value)
    return field(number, field(1, key) + field(2, encoded))


def blob(key: str, value: bytes) -> bytes:
    return field(9, field(1, key) + field(2, field(7, value)))


def span(
    trace: int,
    number: int,
    attributes: bytes | Mapping[str, bytes | str | int] = b"",
    name: bytes | str = "op",
    start: int | None = None,
    end: int | None = None,
) -> bytes:
    start = NOW + number if start is None else start
    if not isinstance(attributes, bytes):
        attributes = b"".join(attribute(key, value) for key, value in attributes.items())
    ids = field(1, trace.to_bytes(16, "big")) + field(2, number.to_bytes(8, "big"))
    times = struct.pack("<BQBQ", 0x39, start, 0x41, start + 1000 if end is None else end)
    return field(2, ids + field(5, name) + times + attributes)


def request(spans: Iterable[bytes], service: str = "svc", resource: bytes = b"") -> bytes:
    """`resource` holds further attributes."""
    return field(1, field(1, attribute("service.name", service, 1) + resource) + field(2, b"".join(spans)))


def batch(first: int, count: int, word: str = "hello") -> list[bytes]:
    """Small traces of one span each."""
    return [span(i, i, {"text": f"{word} {prose(20)}"}) for i in range(first, first + count)]


def json_span(trace: int, number: int, **more: object) -> dict[str, object]:
    return {"traceId": f"{trace:032x}", "spanId": f"{number:016x}", **more}


def json_request(*spans: object) -> dict[str, object]:
    return {"resourceSpans": [{"scopeSpans": [{"spans": spans}]}]}

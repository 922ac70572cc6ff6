"""Promised (docs/promises.md): one node of three may fail "without stopping service". docs/sending-traces.md: a 503
means "overloaded, or no majority just now".

16 clients each update a span of their own, with the same end, through a node that stays healthy. One of the other
two is killed, four times.

What goes wrong: updates that are committed get a 503, "the request's outcome could not be logged". Nothing is lost:
each stands, and a retry succeeds.

CONTROL=1: each update has a later end, so it needs no receipt.
"""

import collections
import itertools
import time

from rigs.base import CONTROL, NOW, call, request, span, threads, untested, verdict
from rigs.surroundings import Place

with Place(3, fail=0) as c:
    keys, going, seen = [c.team(f"t{i}") for i in range(8)], [True], collections.Counter()

    def one(i):
        if i == 16:
            for x in (1, 2, 1, 2):
                time.sleep(4)
                c.kill(x)
                time.sleep(1)
                c.start(x)
                c.ready(0, 1, 2)
            return going.clear()
        for v in itertools.takewhile(lambda _: going, itertools.count(1)):
            st, _r, _ = call(
                c.api(0),
                "POST",
                "/v1/traces",
                keys[i % 8],
                request([span(i + 1, i + 1, {"text": f"c{i}v{v}"}, end=NOW + 1000 + v * CONTROL)]),
            )
            seen[st] += 1
            if st == 503:
                seen["stand"] += c.ids(keys[i % 8], f"c{i}v{v}", via=0) == {i + 1}

    threads(17, one)
    if seen[200] < 1000:
        untested(f"too few updates: {seen}")
    verdict(seen["stand"], f"{seen[200]} updates got a 200 and {seen[503]} a 503; {seen['stand']} of those were saved")

"""Promised (CONTRACT.md and docs/api.md, Following new spans): following "repeats only one that was sent again".

Clients send requests of a new span and an update of an old one, each once, through a node that stays healthy. A follower
on that node passes each `snapshot` as the next `after`. One of the other two nodes is paused for 3 s, up to six times.

Goes wrong: the gateway writes a committed request again to get its receipt (the fix of bug 407), and all its spans are
saved anew. The follower gets spans twice that were sent once, and got one 200.

CONTROL=1: each update has a later end, so it needs no receipt.
"""

import collections
import itertools
import signal
import time

from rigs.base import CONTROL, NOW, call, request, span, threads, untested, verdict
from rigs.surroundings import Place

TEAMS, WRITERS = 4, 12
with Place(3, fail=0) as c:
    keys, going = [c.team(f"t{i}") for i in range(TEAMS)], [True]
    numbers, statuses, listed = itertools.count(1000), {}, collections.Counter()

    def twice():
        return [n for n, times in list(listed.items()) if times > 1 and statuses.get(n) == 200]

    def write(i):
        while going:
            n = next(numbers)
            update = span(i + 1, i + 1, {"text": f"v{n}"}, end=NOW + 1000 + n * CONTROL)
            body = request([update, span(i + 1, n, {"text": "new"})])
            statuses[n] = call(c.api(0), "POST", "/v1/traces", keys[i % TEAMS], body)[0]

    def follow(key):
        after = {}
        while going:
            r = c.must("POST", "/v1/search", key, {"q": "new", "limit": 10000, "snippets": False, **after}, via=0)
            listed.update([int(hit["span_id"], 16) for hit in r["hits"]])
            after = {"after": r["snapshot"], "wait_ms": 500}

    def pause():
        for x in (1, 2) * 3:
            time.sleep(2)
            c.signal(signal.SIGSTOP, x)
            time.sleep(3)
            c.signal(signal.SIGCONT, x)
            if twice():
                break
            c.ready(0, 1, 2)
        going.clear()

    threads(WRITERS + TEAMS + 1, lambda i: write(i) if i < WRITERS else follow(keys[i % TEAMS]) if i < 16 else pause())
    if len(listed) < 200:
        untested(f"only {len(listed)} spans were listed")
    verdict(twice(), f"{len(twice())} of {len(listed)} spans that were sent once were listed twice")

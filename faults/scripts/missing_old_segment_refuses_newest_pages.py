"""Promised: a request gets a 503 "without data that it needs" (promise 4). With a missing segment, "searches that need
it" get a 503 (docs/failures.md).

24 teams each seal six segments, one after another in time. The oldest of each is removed from the bucket, and the
nodes restart in turn, which empties their caches. Each team then asks for its newest 20 matches, which all lie in
its newest segment. CONTROL=1 removes nothing.

In some of the teams, those searches keep getting the final 503 that names the old segment, with no retry hint. The
same search with a `start` is answered.
"""

import glob
import os

from rigs.base import NOW, E, call, prose, request, span, threads, untested, verdict
from rigs.many import Many

with Many(3, apart=False, flags=["--segment-max-spans", "200", "--disk-cache", "0"]) as c:
    objects = lambda: {
        f for f in glob.glob(f"{c.dir}/store/**", recursive=True) if "data" in f[len(c.dir) :] and os.path.isfile(f)
    }

    def load(key, j):
        spans = [
            span(n, n, {"x": prose(300) + " timeout" * (n % 4 == 0)}, start=NOW - (10 - j) * 86400 * 10**9 + n)
            for n in range(200 * j + 1, 200 * j + 201)
        ]
        if c.put(key, request(spans), 5)[0] != 200:
            untested("spans were refused")

    keys, oldest = [c.team(f"team{i}") for i in range(24)], []
    for key in keys:
        before = objects()
        load(key, 0)
        c.flush()
        oldest.append(max(objects() - before, key=os.path.getsize))
    for j in range(1, 6):
        [load(key, j) for key in keys]
        c.flush()
    if not E("CONTROL"):
        [os.unlink(f) for f in oldest]
    for i in range(3):
        c.nodes[i].terminate()
        c.nodes[i].wait()
        c.nodes[i] = c.start(i)
        c.ready()
    if not E("CONTROL") and any(c.search(key, q="timeout", order="oldest")[0] != 503 for key in keys[::4]):
        untested("an oldest segment can still be read")
    rows = []

    def ask(i):
        for n in range(9):
            rows.append((i, *call(c.ports[n % 3], "POST", "/v1/search", keys[i], {"q": "timeout"})[:2]))

    threads(24, ask)
    bad = [
        (i, st, r)
        for i, st, r in rows
        if st != 200 or [int(h["span_id"], 16) for h in r["hits"]] != list(range(1200, 1120, -4))
    ]
    if bad:
        print(bad[0])
    narrowed = sum(c.search(key, q="timeout", start=str(NOW - 9 * 86400 * 10**9))[0] == 200 for key in keys)
verdict(
    bad,
    f"{len(bad)} of {len(rows)} pages that lie wholly in a sound segment were refused, in {len({i for i, *_ in bad})} of 24 teams; with a start, {narrowed} of 24 were answered",
)

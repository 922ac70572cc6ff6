"""Promise 5: no node's resident memory passes --memory-limit. "Whatever is acknowledged can be searched, read, merged
and deleted on nodes of 1 GiB."

The bucket takes 9 s for each request (MS). Each of three nodes of 1 GiB acknowledges one span of 58 MB with 4.5
million keys, which is within the limits. One node is killed before it has sealed its span. Nothing else is asked.

What goes wrong: a survivor indexes that span again while it still holds its own. Only 410 MiB of that are charged,
and upkeep is never stopped, so it passes its limit. CONTROL=1 kills nobody. Refusing the spans for good passes too.
It depends on which survivor takes the span, and when. So one pass proves nothing: run it several times.
"""

import time

from rigs.base import E, call, ld, request, span, threads, untested, verdict, wait
from rigs.many import Many
from rigs.memory import CONTROL, LIMIT, Watch, attr, ids, over, text, with_keys

with Many(3, apart=False) as c:
    watch, keys = Watch(c), {}
    tails = lambda: [m["budget_used{budget=tail_bytes}"] for m in c.sample()]
    for i in range(60):
        key, before = c.team(f"t{i}"), tails()
        c.put(key, request([span(2, 1, attr("output.value", text(ids(20_000))))]), 20)
        grown = [b - a for a, b in zip(before, tails())]
        keys[grown.index(max(grown))] = key
        if len(keys) == 3:
            break
    else:
        untested("a node has no team to write for")
    body = request([span(1, 1, attr("k" * 50, ld(6, with_keys(4_500_000, b"\x0a\x0b\x0a\x04", b"\x12\x03\x0a\x01a"))))])
    c.faults(latency_ms="%s-%s" % ((E("MS", 9000),) * 2))
    replies = [None] * 3

    def save(i):
        replies[i] = call(c.ports[i], "POST", "/v1/traces", keys[i], body)[0]

    threads(3, save)
    before, _ = watch.take()
    if not CONTROL:
        c.nodes[0].kill()
    if any(st not in (200, 400, 413) for st in replies):
        untested(f"the spans got {replies}")
    wait(lambda: over(watch.peaks), 125)
    time.sleep(8)
    peaks, _ = watch.take()
    died = any(p.poll() is not None for p in c.nodes[1:])
verdict(
    over(peaks + before) or died,
    f"peaks of {peaks} MiB of {LIMIT} ({before} while the spans were saved); the spans got {replies}",
)

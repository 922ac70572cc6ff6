"""Promised: "Without a majority, or without data that it needs, a request gets a 503 within 5 s" (promise 4); "waiting
does not" move a deadline (docs/failures.md). The bucket hangs, and the team's sealed annotations are in no cache.
Two of three nodes are then paused for 2.6 s, and the third is asked for a trace's annotations, for all of them, and
for a search of them. None does any work.

What goes wrong: a list starts its deadline anew after the wait for a majority, so its 503 comes after about 6 s.
The search is refused in time. It needs root.
"""

import asyncio
import os
import signal
import time

from rigs.record import CONTROL, Lab, enter, now, say, sleep, span, untested, verdict

os.environ["DISK_CACHE"] = "0"
enter()


async def main():
    async with Lab(3) as lab:
        a, *others = lab.nodes
        key = await lab.team("t")
        t = time.time_ns()
        seen = []
        await lab.put(a, key, [span(1, 1, t, t, {"a": "b"})])
        await lab.call(
            a,
            "POST",
            "/v1/annotations",
            key,
            json={
                "annotations": [
                    {"trace_id": "%032x" % (i + 1), "name": "n", "value": os.urandom(300).hex()} for i in range(5000)
                ]
            },
        )
        await lab.admin("POST", "/flush")
        await sleep(2)
        for n in lab.nodes:
            await lab.stop(n, signal.SIGTERM)
            lab.start(n)
            await lab.ready()
        await lab.search(a, key)
        lab.store.send_signal(signal.SIGSTOP)

        async def ask(what, method, path, **k):
            t = now()
            st, b = await lab.call(a, method, path, key, 20, **k)
            seen.append((what, st, now() - t))
            say(what, path, st, f"{now() - t:.2f} s", str(b)[:130])

        async def pause(secs):
            for n in others * (not CONTROL):
                n.signal(signal.SIGSTOP)
            await sleep(secs)
            [n.signal(signal.SIGCONT) for n in others]

        for secs in 2.3, 2.5, 2.6, 2.7, 3.2:
            await asyncio.gather(
                pause(secs),
                ask("list", "GET", "/v1/annotations"),
                ask("list", "GET", "/v1/traces/%032x/annotations" % 2500),
                ask("search", "POST", "/v1/search", json={"q": "@note.n:abc*"}),
            )
            await sleep(4)
        return seen


seen = asyncio.run(main())
slowest = lambda what: max([x[2] for x in seen if x[0] == what and x[1] != 200] or [0])
if not slowest("list"):
    untested("every list was answered without the bucket")
verdict(
    slowest("list") > 5.2,
    f"the latest refusal of a list came after {slowest('list'):.2f} s, and of a search after {slowest('search'):.2f} s; {sum(x[1] != 200 and x[2] > 5.2 for x in seen)} of {len(seen)} were late",
)

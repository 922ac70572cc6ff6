"""Promised: "with three nodes any one may fail ... without ... stopping service". Three nodes with default settings
take 3 MB/s of spans, and 20 searches a second. One node's link then sends only 5 Mbit/s, with 50 ms of queue.
Clients use only the two others.

What goes wrong: their requests get 503s for as long as that lasts. The control cuts that node off altogether. It
needs root.
"""

import asyncio
import collections
import os
import random
import time

from rigs.record import CONTROL, E, Lab, both, enter, now, say, sleep, span, verdict

enter()


async def main():
    async with Lab(3) as lab:
        ks = [await lab.team(f"t{i}") for i in range(12)]
        log, ts = [], []
        n0 = lab.nodes[0]

        async def one():
            n, k, t, s, write = (
                random.choice(lab.nodes[1:]),
                random.randrange(12),
                time.time_ns(),
                now(),
                random.random() < 0.5,
            )
            st, b = await (
                lab.put(n, ks[k], [span(t, 1, t, t, {"a": "b", "p": os.urandom(75000).hex(" ", 40)})])
                if write
                else lab.search(n, ks[k], q="b")
            )
            log.append((s, "write" if write else "search", st, str(b)[:120] * (st != 200)))

        async def load(d):
            end = now() + d
            while now() < end:
                ts.append(asyncio.create_task(one()))
                await sleep(0.025)

        await load(8)
        t0 = now()
        await lab.cut(both([n0], lab.nodes[1:])) if CONTROL else n0.inside(
            "tc",
            "qdisc",
            "add",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            E("RATE", "5mbit"),
            "burst",
            "64k",
            "latency",
            "50ms",
        )
        await load(50)
        ready = await lab.call(n0, "GET", "/readyz")
        await asyncio.gather(*ts)
        late = [x for x in log if x[0] > t0 + 10]
        bad = [x for x in late if x[2] != 200]
        say(
            "refusals by 5 s",
            sorted(collections.Counter(int((x[0] - t0) // 5) for x in log if x[2] != 200).items()),
            *collections.Counter(x[1:] for x in bad).most_common(4),
        )
        return len(bad), len(late), ready[0]


bad, n, ready = asyncio.run(main())
verdict(
    bad > n / 100,
    f"from 10 s into the fault, the healthy nodes failed {bad} of {n} requests; /readyz of the third: {ready}",
)

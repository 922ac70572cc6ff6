"""Promised: a 429 means overload, and a healthy cluster answers what it has room for (promise 5). Reads are limited
when the store throttles or the link is full (docs/overload.md). Four teams read 15 sealed traces a second in all,
and 60 more every 3 s, which the cluster does with ease. The bucket hangs for 3 s, and is then as quick as before.
It never throttles.

What goes wrong: the nodes limit their reads as if the link were full. Long after the hang, reads still get 429s. It
needs root.
"""

import asyncio
import os
import random
import signal
import time

from rigs.record import CONTROL, E, Lab, enter, ld, now, say, sleep, span, untested, verdict

os.environ["DISK_CACHE"] = "0"
enter()
RATE, BEFORE, HANG, GRACE, AFTER = int(E("RATE", 15)), 6, float(E("HANG", 3)), 10, 30
BURST = 60


async def main():
    async with Lab(3) as lab:
        keys = [await lab.team(f"t{i}") for i in range(4)]
        t = time.time_ns()
        seen = []
        dues = [i / RATE for i in range(int(RATE * (BEFORE + HANG + AFTER)))] + [
            2,
            4,
            *(BEFORE + HANG + x for x in range(3, AFTER, 3)),
        ] * BURST
        count = len(dues)
        for j, key in enumerate(keys):
            ids = range(j or 4, count + 1, 4)
            for at in range(0, len(ids), 50):
                spans = [
                    span(i, 1, t + i, t + i, {}) + ld(9, ld(1, "image") + ld(2, ld(7, os.urandom(50000))))
                    for i in ids[at : at + 50]
                ]
                for _ in range(20):
                    if (await lab.put(lab.nodes[j % 3], key, spans))[0] == 200:
                        break
                    await sleep(1)
        await lab.admin("POST", "/flush")
        await sleep(2)
        for n in lab.nodes:
            await lab.stop(n, signal.SIGTERM)
            lab.start(n)
            await lab.ready()

        async def read(i, due):
            await sleep(due)
            t = now()
            st, _ = await lab.call(
                random.choice(lab.nodes),
                "GET",
                "/v1/traces/%032x" % i,
                keys[i % 4],
                headers={"Accept": "application/x-protobuf"},
            )
            seen.append((due - BEFORE - HANG, st, now() - t))

        async def hang():
            await sleep(BEFORE)
            if not CONTROL:
                lab.store.send_signal(signal.SIGSTOP)
                await sleep(HANG)
                lab.store.send_signal(signal.SIGCONT)
            await sleep(GRACE + 5)
            say(
                [
                    {
                        k: v
                        for k, v in (await lab.metrics(n)).items()
                        if "store" in k and "total" not in k and "seconds" not in k or "refus" in k and v
                    }
                    for n in lab.nodes
                ]
            )

        await asyncio.gather(
            hang(), *(read(i, dues[at]) for at, i in enumerate(random.sample(range(1, count + 1), count)))
        )
        return seen


seen = asyncio.run(main())
between = lambda a, b: [x for x in seen if a <= x[0] < b]
refused = lambda l: sum(x[1] != 200 for x in l)
median = lambda l: round(1e3 * t[len(t) // 2]) if (t := sorted(x[2] for x in l if x[1] == 200)) else None
for a in range(0, AFTER, 5):
    l = between(a, a + 5)
    print(f"{a}-{a + 5} s after: {refused(l)} of {len(l)} refused, median {median(l)} ms")
before, after = between(-HANG - 5, -HANG - 1), between(GRACE, AFTER)
if refused(before) > 2 or median(before) < 30:
    untested(f"before the hang, {refused(before)} reads were refused, and the median was {median(before)} ms")
verdict(
    refused(after) > len(after) / 50,
    f"{GRACE} to {AFTER} s after the hang, {refused(after)} of {len(after)} reads were refused, and the rest took {median(after)} ms; before it {refused(before)} of {len(before)}, and {median(before)} ms",
)

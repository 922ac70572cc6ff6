"""For the scripts in which the links of node 0 go bad, and clients use only the others."""

import asyncio
import collections
import random
import time

from rigs.record import now, say, sleep, span


async def refusals_beside(lab, fault, seconds, writes, attrs):
    """Twelve teams send 40 requests a second, for 8 s before `await fault()` and so many seconds after it. The share
    `writes` are spans with `attrs()`, and the rest searches. Returns how many failed from 10 s into the fault, how many
    were sent, and that in words.
    """
    keys, log, tasks = [await lab.team(f"t{i}") for i in range(12)], [], []

    async def one():
        node, team, t, sent = random.choice(lab.nodes[1:]), random.randrange(12), time.time_ns(), now()
        if random.random() < writes:
            kind, (status, body) = "write", await lab.put(node, keys[team], [span(t, 1, t, t, attrs())])
        else:
            kind, (status, body) = "search", await lab.search(node, keys[team], q="b")
        log.append((sent, status != 200 and (kind, team, status, str(body)[:120])))

    async def load(duration):
        end = now() + duration
        while now() < end:
            tasks.append(asyncio.create_task(one()))
            await sleep(0.025)

    await load(8)
    began = now()
    await fault()
    await load(seconds)
    ready = await lab.call(lab.nodes[0], "GET", "/readyz")
    await asyncio.gather(*tasks)
    late = [failure for sent, failure in log if sent > began + 10]
    bad = [failure for failure in late if failure]
    by_time = collections.Counter(int((sent - began) // 5) for sent, failure in log if failure)
    say("refusals by 5 s", sorted(by_time.items()), *collections.Counter(bad).most_common(6))
    said = f"from 10 s into the fault, the healthy nodes failed {len(bad)} of {len(late)} requests"
    return len(bad), len(late), f"{said}; /readyz of the third: {ready}"

"""Promised: `/readyz` says whether the node serves (docs/deployment.md). Without a majority, "requests get a 503, and
`/readyz` names the missing nodes" (docs/failures.md).

Three nodes and a gateway, which stands for any node without a vote. The gateway is cut off from its peers, but not from
its clients or the bucket.

What goes wrong: it refuses every request, and stays ready. So a load balancer goes on sending it its share.
CONTROL=1 cuts off a voter instead.
"""

import asyncio

from rigs.record import CONTROL, Lab, both, enter, sleep, untested, verdict

enter()


async def main():
    async with Lab(3) as lab:
        key, gateway = await lab.team("acme"), lab.add()
        gateway.opts = ["--roles", "gateway"]
        lab.start(gateway)
        if not await lab.ready():
            untested("the gateway did not join")
        node, seen = lab.nodes[0] if CONTROL else gateway, []
        await lab.cut(both([node], lab.nodes))
        await sleep(10)
        for _ in range(5):
            seen.append(((await lab.search(node, key))[0], (await lab.call(node, "GET", "/readyz"))[0]))
    if any(search != 503 for search, _ in seen):
        untested(f"the node was not cut off: {seen}")
    verdict((503, 200) in seen, f"its searches and /readyz, from 10 s after the cut on: {seen}")


asyncio.run(main())

"""Promised (docs/promises.md): one zone may fail if the nodes are spread evenly over three, and a node counts as failed
only until it is ready. A machine is replaced "under the old name with an empty data folder" (docs/changing.md).

Seven nodes: three in zone a, and two each in b and c. One of a is replaced by a machine in b, so the spread stays even.
Once all seven are ready, zone b is killed.

What goes wrong: the newcomer has kept its name's votes, so b has three of five in some groups, and the newcomer is ready
before that is mended. Those groups stay down until b returns. CONTROL=1 replaces it in zone a, and kills that zone.
"""

import asyncio

from rigs.record import CONTROL, Lab, enter, sleep, untested, verdict

enter()


async def main():
    async with Lab(7, zones=True) as lab:
        keys, node = [await lab.team(f"team{i}") for i in range(16)], lab.nodes[0]
        await sleep(15)
        await lab.stop(node, wipe=True)
        node.zone = "a" if CONTROL else "b"
        lab.start(node)
        if not await lab.ready():
            untested("the new machine did not become ready")
        await asyncio.gather(*(lab.stop(n) for n in lab.nodes if n.zone == node.zone))
        await sleep(3)
        await lab.ready([n for n in lab.nodes if n.p], 15)
        replies = await asyncio.gather(*(lab.search(lab.nodes[2], key) for key in keys))
    answered = sum(status == 200 for status, _ in replies)
    verdict(answered < 16, f"{answered} of 16 teams are answered, with two zones of three running")


asyncio.run(main())

"""Promised (docs/promises.md): any two of five nodes may fail. "That holds for a cluster that has grown ... as soon as
those nodes are ready."

A cluster of three gets a fourth node, whose link to the root leader then breaks. A fifth joins. All five are ready and
answer searches, for 5 s. Then that leader and one other node are killed, and the link is mended.

What goes wrong: the roster lists the fourth as down and gives it no vote, but it stays ready. So the groups have four
voters, and the three nodes that remain serve nothing until another returns. CONTROL=1 breaks no link.
"""

import asyncio

from rigs.record import CONTROL, Lab, both, enter, sleep, untested, verdict

enter()


async def main():
    async with Lab(3) as lab:
        keys, founders = [await lab.team(f"team{i}") for i in range(8)], list(lab.nodes)
        fourth = lab.add()
        # Any new node will do until it gets its first vote, which takes 5 s or more.
        fourth.opts = ["--roles", "ingest,search,compact"]
        lab.start(fourth)
        if not await lab.ready():
            untested("the fourth node did not join")
        for leader in founders:
            await lab.cut([] if CONTROL else both([fourth], [leader]))
            await sleep(5)
            _, status = await lab.admin("GET", "/status", via=next(n for n in founders if n is not leader))
            if CONTROL or not all(node["up"] for node in status["nodes"]):
                break
        lab.start(lab.add())
        if not await lab.ready(patience=15):
            await lab.cut([])
            if not await lab.ready():
                untested("the five nodes did not become ready")
        await sleep(5)
        if not await lab.ready(patience=0) or {(await lab.search(n, keys[0]))[0] for n in lab.nodes} != {200}:
            untested("not all five nodes serve")
        founders.remove(leader)
        await asyncio.gather(lab.stop(leader), lab.stop(founders[0]))
        await lab.cut([])
        await lab.ready([n for n in lab.nodes if n.p], 20)
        replies = await asyncio.gather(*(lab.search(founders[1], key) for key in keys))
    answered = sum(status == 200 for status, _ in replies)
    verdict(answered < 8, f"{answered} of 8 teams are answered, with three nodes of five running")


asyncio.run(main())

"""Promised (docs/failures.md): if a node can reach only some others, "calls go round the broken link".

Three nodes. The packets of one TCP connection from one node to another are dropped, as when a firewall forgets
it. New connections work. That is tried for each of those connections in turn.

What goes wrong: the peer answers on its other connections, so the dead one is kept for 10 s, and writes through that
node get 503s meanwhile. CONTROL=1 drops all connections to a peer at once.
"""

import asyncio
import subprocess
import time

from rigs.record import CONTROL, PEER, Lab, enter, pairs, sleep, span, untested, verdict

enter()


def ports(node, peer):
    ss = ["nsenter", f"--net={node.ns}", "ss", "-Htn", "state", "established", f"dst {peer.ip}:{PEER}"]
    return [line.split()[2].split(":")[1] for line in subprocess.check_output(ss, text=True).splitlines()]


async def main():
    async with Lab(3) as lab:
        keys = [await lab.team(f"team{i}") for i in range(16)]

        async def refusals(a):
            t = time.time_ns()
            replies = await asyncio.gather(*(lab.put(a, key, [span(1, 1, t, t, {})]) for key in keys))
            return sum(status != 200 for status, _ in replies)

        if any([await refusals(a) for a in lab.nodes]):
            untested("the writes failed without a fault")
        refused = []
        links = [(a, b, ports(a, b)) for a, b in pairs(lab.nodes[::-1], lab.nodes)]
        for a, b, port in [(a, b, port) for a, b, each in links for port in ([",".join(each)] if CONTROL else each)]:
            await lab.cut([(b, a)], f"tcp sport {PEER} tcp dport {{ {port} }}")
            await refusals(a)
            await sleep(1)
            refused.append(await refusals(a))
            if refused[-1]:
                break
            await lab.cut([])
            await sleep(2)
    verdict(any(refused), f"second tries that were refused, of 16 for each connection: {refused}")


asyncio.run(main())

"""Promised: "with three nodes any one may fail ... without ... stopping service". Three nodes with default settings
take 3 MB/s of spans, and 20 searches a second. One node's link then sends only 5 Mbit/s, with 50 ms of queue.
Clients use only the two others.

What goes wrong: their requests get 503s for as long as that lasts. The control cuts that node off altogether. It
needs root.
"""

import asyncio
import os

from rigs.links import refusals_beside
from rigs.record import CONTROL, E, Lab, both, enter, verdict

enter()


async def main():
    async with Lab(3) as lab:

        async def narrow():
            if CONTROL:
                return await lab.cut(both(lab.nodes[:1], lab.nodes[1:]))
            lab.nodes[0].inside(
                *f"tc qdisc add dev eth0 root tbf rate {E('RATE', '5mbit')} burst 64k latency 50ms".split()
            )

        return await refusals_beside(lab, narrow, 50, 0.5, lambda: {"a": "b", "p": os.urandom(75000).hex(" ", 40)})


bad, sent, said = asyncio.run(main())
verdict(bad > sent / 100, said)

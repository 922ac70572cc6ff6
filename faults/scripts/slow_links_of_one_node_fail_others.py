"""Promised: "with three nodes any one may fail ... without ... stopping service". What one of three nodes sends to its
peers, and gets from them, is delayed by 150 ms each way. Clients use only the two others, at a light load.

What goes wrong: their requests get 503s for as long as that lasts, and the slow node stays ready. The control cuts
that node off altogether. It needs root.
"""

import asyncio

from rigs.links import refusals_beside
from rigs.record import CONTROL, HTTP, HUB, PEER, E, Lab, enter, now, sleep, verdict

enter()
lag = 0


async def pipe(r, w):
    q = asyncio.Queue()

    async def out():
        while (x := await q.get())[1]:
            await sleep(x[0] - now())
            w.write(x[1])
        w.close()

    t = asyncio.create_task(out())
    try:
        while b := await r.read(1 << 16):
            q.put_nowait((now() + lag, b))
    except OSError:
        pass
    q.put_nowait((0, b""))
    await t


async def relay(to, r, w):
    try:
        r2, w2 = await asyncio.open_connection(to.ip, PEER)
        await asyncio.gather(pipe(r, w2), pipe(r2, w))
    except (OSError, asyncio.CancelledError):
        w.close()


class Slow(Lab):
    def start(s, n):
        n.inside(
            "nft",
            "-f",
            "-",
            stdin="add table ip n\nadd chain ip n o { type nat hook output priority -100; }\n"
            + "".join(
                f"add rule ip n o ip daddr {m.ip} tcp dport {PEER} dnat to {HUB}:{HTTP + 20 + m.i}\n"
                for m in s.nodes
                if m is not n and (0 in (m.i, n.i) or E("ALL"))
            ),
        )
        super().start(n)


async def delay():
    global lag
    lag = 1000 if CONTROL else float(E("DELAY", 0.15))


async def main():
    lab = Slow(3)
    [
        await asyncio.start_server(lambda r, w, i=i: relay(lab.nodes[i], r, w), "0.0.0.0", HTTP + 20 + i)
        for i in range(3)
    ]  # Inside the script's own network namespace.
    async with lab:
        return await refusals_beside(lab, delay, 45, 0.4, lambda: {"a": "b"})


bad, _, said = asyncio.run(main())
verdict(bad > 2, said)

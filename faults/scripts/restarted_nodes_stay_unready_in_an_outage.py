"""Promised (docs/failures.md): a node that comes back "is ready once all that it lacks is safe". Only with an empty disk
does it need the bucket. While the bucket is down, writes go on.

Six nodes in three zones. The bucket goes down. One zone is paused for longer than `--replace-after`, and wakes. Then the
other nodes are restarted, one at a time, with their disks.

What goes wrong: the roster has moved votes, which the groups can't follow without the bucket. The nodes stay unready for
votes that they never had, until the bucket is back. So a load balancer sends them no writes. CONTROL=1 pauses nobody.
"""

import asyncio
import signal
import time

from rigs.record import CONTROL, Lab, enter, sleep, span, verdict

enter()


async def main():
    async with Lab(6, ["--replace-after", "5s"], zones=True) as lab:
        key, zone = await lab.team("acme"), [n for n in lab.nodes if n.zone == "c" and not CONTROL]
        await sleep(15)
        await lab.store_faults(outage=True)
        for how, seconds in (signal.SIGSTOP, 12), (signal.SIGCONT, 10):
            for n in zone:
                n.signal(how)
            await sleep(seconds)
        for n in [n for n in lab.nodes if n.zone != "c"]:
            await lab.stop(n)
            lab.start(n)
            await lab.ready([n], 6)
        await lab.ready(patience=10)
        ready = [(await lab.call(n, "GET", "/readyz"))[0] for n in lab.nodes]
        saved = [(await lab.put(n, key, [span(1, 1, time.time_ns(), time.time_ns(), {})]))[0] for n in lab.nodes]
    verdict(ready != [200] * 6, f"/readyz: {ready}; writes: {saved}")


asyncio.run(main())

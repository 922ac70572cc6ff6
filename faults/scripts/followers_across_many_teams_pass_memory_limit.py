"""Promised (promises 5 and 6; docs/api.md; docs/teams.md): no node passes --memory-limit, 3,072 searches of one key
may wait on a node, and a key across teams has one team's share. There are 4,000 empty teams. 3,000 searches of a
key for "*" wait on one node, each for a single team. Nothing is saved.

What goes wrong: each fetches all teams' names from the ledger, again and again, outside the door, and keeps them
while it sleeps. Nobody is charged for that.

CONTROL=1 waits with that team's own key.
"""

import asyncio
import collections
import json
import random
import resource

from rigs.access import CONTROL, Teams
from rigs.base import now, threads, untested, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Teams() as c:
    names, seen = [f"team-{i}-".ljust(40, "x") for i in range(4000)], collections.Counter()
    own = c.make("acme")
    threads(16, lambda i: [c.make(name) for name in names[i::16]])
    key = own if CONTROL else c.across()["api_key"]
    body = json.dumps({"teams": ["acme"], "after": c.find(key, teams=["acme"])["snapshot"], "wait_ms": 30000}).encode()

    async def follower(i):
        await asyncio.sleep(i / 300)
        reader, writer = await asyncio.open_connection("127.0.0.1", c.ports[0])
        while True:
            writer.write(
                b"POST /v1/search HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                % (key.encode(), len(body))
                + body
            )
            seen["sent"] += 1
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
            seen[int(head[9:12])] += 1
            if head[9:12] != b"200":
                await asyncio.sleep(1 + 2 * random.random())

    waiting = lambda: 2 * seen["sent"] - sum(seen.values())

    async def main():
        [asyncio.create_task(follower(i)) for i in range(3000)]
        await asyncio.sleep(15)
        end = now() + 80
        while waiting() < 2900 and now() < end:
            await asyncio.sleep(1)
        before = c.cpu()
        await asyncio.sleep(10)
        return (c.cpu() - before) / 10

    busy, peak = asyncio.run(main()), c.mem()
    if waiting() < 2500 and 0 < min(peak) and max(peak) <= 1024:
        untested(f"only {waiting()} searches got to wait: {dict(seen)}")
verdict(max(peak) > 1024 or -1 in peak, f"{dict(seen)}; peaks {peak} MiB of 1024; waiting kept {busy:.1f} cores busy")

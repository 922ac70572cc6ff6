"""Promise 5: no node's resident memory passes --memory-limit. docs/api.md: "A node lets 4,096 searches wait".

A cluster has 5,000 empty teams (TEAMS) with names of 115 bytes. Forty keys across teams each keep 100 searches
waiting on one node, each for one team, with `teams`, `after` and `wait_ms`. They obey refusals. Nothing is written
to that team.

What goes wrong: each waiting search fetches the list of ALL teams five times a second, and keeps it while it
sleeps. It is charged 32 KiB, and is outside the door and the count of the allocator. CONTROL=1 names the team with
`?team=`, which waits as a team's own key does.
"""

import asyncio
import collections
import json
import random
import resource

from rigs.base import Cluster, E, call, now, untested, verdict
from rigs.many import raw
from rigs.memory import CONTROL, LIMIT, Watch, across, over, teams

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
NAME, WAITING = "%d-" + "x" * 110, 4000
with Cluster() as c:
    watch = Watch(c)
    teams(c, int(E("TEAMS", 5000)), None, NAME)
    keys = [across(c, f"k{i}") for i in range(40)]
    path, body = (
        (f"/v1/search?team={NAME % 1}", {"q": "error"})
        if CONTROL
        else ("/v1/search", {"q": "error", "teams": [NAME % 1]})
    )
    asks = [
        raw(
            "POST",
            path,
            key,
            {**body, "wait_ms": 30000, "after": call(c.port(), "POST", path, key, body)[1]["snapshot"]},
        )
        for key in keys
    ]
    seen, since = collections.Counter(), {}

    async def one(i):
        await asyncio.sleep(5 * i / WAITING)
        r, w = await asyncio.open_connection("127.0.0.1", c.ports[0])
        while True:
            w.write(asks[i % 40])
            since[i] = now()
            head = (await r.readuntil(b"\r\n\r\n")).lower()
            del since[i]
            seen[int(head[9:12])] += 1
            reply = json.loads(await r.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0])))
            if "error" in reply:
                await asyncio.sleep(max(1, reply["error"].get("retry_after_ms", 0) / 1000) + random.random())

    async def all():
        tasks = [asyncio.create_task(one(i)) for i in range(WAITING)]
        await asyncio.wait(tasks, timeout=25)

    asyncio.run(all())
    waiting = sum(now() - t > 5 for t in since.values())
    peaks, stalls = watch.take()
    if not over(peaks) and waiting < 100:
        untested(f"only {waiting} searches waited: {dict(seen)}")
verdict(
    over(peaks),
    f"peak {max(peaks)} MiB of {LIMIT} with {waiting} searches waiting; slowest /healthz {max(stalls)} s; replies {dict(seen)}",
)

"""Promised: "Calls go round the broken link" (docs/failures.md), "Any node answers any request" (docs/api.md), and a
503 comes within 5 s (promise 4). Of three nodes, two can't reach each other. Both reach the third and the bucket,
and answer searches. Each of the three links is broken in turn. Through each end that answers every team's searches,
the script revokes keys of eight teams and flushes.

What goes wrong: if the other end leads the team's ledger group, the revocation gets a 503 after 10 s, and the flush
gets one too. Retries there get the same. It needs root.
"""

import asyncio
import functools
import operator
import time

from rigs.record import CONTROL, Lab, both, enter, now, say, sleep, span, untested, verdict

enter()


async def main():
    async with Lab(3) as lab:
        keys = [await lab.team(f"t{i}") for i in range(8)]
        t = time.time_ns()
        seen = []
        searches = []
        for k in keys:
            await lab.put(lab.nodes[0], k, [span(1, 1, t, t, {"a": "b"})])

        async def ask(n, what, method, path):
            for _ in range(2):
                t = now()
                st, b = await lab.admin(method, path, 1, 15, via=n)
                took = now() - t - 0.5 * (st in (0, 503))
                if st in (200, 404):
                    break
            seen.append((what, st, took))
            if st not in (200, 404):
                say(n, what, st, f"{took:.1f} s", str(b)[:220])

        for i in range(3):
            ends = lab.nodes[i], lab.nodes[i - 1]
            await lab.ready()
            paths = {
                n: [
                    f"/teams/t{j}/keys/"
                    + (await lab.admin("POST", f"/teams/t{j}/keys", json={"scope": "read"}))[1]["id"]
                    for j in range(8)
                ]
                for n in ends
            }
            if not CONTROL:
                await lab.cut(both(ends[:1], ends[1:]))
            await sleep(5)
            got = {n: [(await lab.search(n, k))[0] for k in keys] for n in ends}
            ready = [n for n in ends if set(got[n]) == {200}]
            searches += functools.reduce(operator.iadd, got.values(), [])
            say("/readyz", [(await lab.call(n, "GET", "/readyz"))[0] for n in lab.nodes])
            await asyncio.gather(
                *(ask(n, "revocation", "DELETE", p) for n in ready for p in paths[n]),
                *(ask(n, "flush", "POST", "/flush") for n in ready),
            )
            await lab.cut([])
            if any(st not in (200, 404) for _, st, _ in seen):
                break
        return seen, searches


seen, searches = asyncio.run(main())
if not seen:
    untested("no end of a broken link answered searches")
bad = [x for x in seen if x[1] not in (200, 404)]
part = lambda w: f"{sum(x[0] == w for x in bad)} of {sum(x[0] == w for x in seen)}"
verdict(
    bad,
    f"through the link's ends, {part('revocation')} revocations and {part('flush')} flushes failed twice, the slowest try in {max(x[2] for x in seen):.1f} s; {searches.count(200)} of {len(searches)} searches were answered",
)

"""Promised: a request without what it needs gets a 503 within 5 s (promise 4), and "a retry hint means that retrying
can help" (promise 5). docs/admin-api.md has the 10 s as a limit. The bucket answers every request, but takes 3 to 4
s. A key is revoked, and the request is repeated as its reply says.

What goes wrong: every try of the revocation gets a 503 with a hint, after 10 s. It needs root.
"""

import asyncio
import time

from rigs.record import ADMIN, CONTROL, Lab, enter, now, say, sleep, span, verdict

enter()


async def main():
    async with Lab(3) as lab:
        key = await lab.team("t")
        t = time.time_ns()
        await lab.put(lab.nodes[0], key, [span(1, 1, t, t, {"a": "b"})])
        seen = []
        id = (await lab.admin("POST", "/teams/t/keys", json={"scope": "read"}))[1]["id"]
        if not CONTROL:
            await lab.store_faults(latency_ms="3000-4000", fail_rate=0)
        for n in lab.nodes + lab.nodes[:1]:
            t = now()
            st, b = await lab.call(n, "DELETE", "/v1/admin/teams/t/keys/" + id, ADMIN, 40)
            seen.append((st, round(now() - t, 1)))
            say(n, st, str(b)[:200])
            if st in (200, 404):
                break
            await sleep(1)
        return seen


seen = asyncio.run(main())
verdict(any(st not in (200, 404) and took > 5.5 for st, took in seen), f"status and seconds of each try: {seen}")

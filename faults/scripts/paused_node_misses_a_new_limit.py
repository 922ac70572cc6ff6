"""Promised (docs/teams.md, Limits): over any minute the cluster admits at most 120% of a limit plus one request. A
node is paused for 6 s while a team is limited to 10 KB/s. It comes back, is ready, and 15 s pass. The team then
sends batches of 100 KB to it for 6 s.

What goes wrong: an idle node never asks for news, and a busy one only every 3 s. So it admits everything for up to
3 s, however long ago the limit was set. Each node takes a turn, since the leader of one group does ask. CONTROL=1
pauses no node.
"""

import signal
import time

from rigs.access import CONTROL, Teams
from rigs.base import call, now, prose, request, span, untested, verdict

with Teams() as c:
    admitted, text = [], prose(160)
    for node in range(3):
        name = f"acme{node}"
        key = c.make(name)
        c.save(key, [span(1, 1)], node=node)
        time.sleep(7)
        if not CONTROL:
            c.nodes[node].send_signal(signal.SIGSTOP)
        time.sleep(5)
        c.limit(name, node=(node + 1) % 3, ingest_bytes_per_s=10_000)
        time.sleep(1)
        c.nodes[node].send_signal(signal.SIGCONT)
        if not c.ready():
            untested("the node did not come back")
        time.sleep(15)
        end, n = now() + 6, 0
        while now() < end and n < 100_000:
            n += 100
            if (
                call(
                    c.ports[node], "POST", "/v1/traces", key, request([span(n + i, 1, {"t": text}) for i in range(100)])
                )[0]
                != 200
            ):
                time.sleep(0.2)
        admitted.append(c.status(name)["ingested_bytes"] // 1000)
verdict(max(admitted) > 720 + 120, f"KB admitted in 6 s: {admitted}; a minute allows 720 and one request")

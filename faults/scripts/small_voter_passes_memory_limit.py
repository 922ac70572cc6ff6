"""Promised (docs/promises.md, 5): no node's resident memory passes --memory-limit. Nodes of a cluster may differ in
size (docs/promises.md, docs/deployment.md).

One node has 1 GiB and two have 24 GiB (they use about 3). The bucket goes down. Teams send requests of 2,000 spans,
to the large nodes only, until they have been refused for 4 s.

What goes wrong: a group's leader sets the allowance of unsealed spans from its OWN memory, and every voter must
hold them all. The small node passes its limit. CONTROL=1: all three have 1 GiB.
"""

from rigs.base import E, call, now, threads, untested, verdict, wait
from rigs.many import Many
from rigs.writes import tiny

c = Many(3, apart=False, own=lambda i: ["--memory-limit", "1GiB" if i == 0 or E("CONTROL") else "24GiB"])
del c.flags[:2]
with c:
    c.nodes[0].terminate()
    c.nodes[0].wait()
    c.nodes[0] = c.start(0)  # So that the large nodes lead.
    if not c.ready():
        untested("the small node did not come back")
    keys = [c.team(f"t{i}") for i in range(8)]
    c.faults(outage=True)
    held = []
    end = now() + 140
    going = lambda: now() < end and 0 < c.mem()[0] < 1100

    def fill(j):
        while keys and going():
            key, sent = keys.pop(), 0
            while going() and wait(
                lambda: call(c.ports[1 + j % 2], "POST", "/v1/traces", key, tiny(sent, 2000))[0] == 200, 4
            ):
                sent += 2000
            held.append(sent)

    threads(4, fill)
    peak = c.mem()[0]
    bad = not 0 < peak <= 1024
    if not bad and (now() > end or sum(held) < 100_000):
        untested(f"the teams did not meet their limits; {sum(held)} spans, peak {peak} MiB")
    verdict(bad, f"{sum(held)} unsealed spans were let in; the node of 1024 MiB peaked at {peak}")

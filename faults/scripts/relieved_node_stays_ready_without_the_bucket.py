"""Promised (docs/failures.md): a node that can't reach the bucket while others can is sick, and "a sick node fails
`/readyz` within 4 s".

Seven nodes under steady writes. One after the other loses its way to the bucket, and gets it back once its /readyz
has failed.

What goes wrong: a node that does not vote in the root group is relieved of looking at the bucket, and pings it only
every 20 s. It stays ready for that long. The script allows 8 s. CONTROL=1 has five nodes, which all vote in the
root group.
"""

import threading
import time

from rigs.base import PORT, E, now, untested, verdict, wait
from rigs.members import Gate, Site

n = 5 if E("CONTROL") else 7
site = Site(n)
site.store_port = {i: PORT + 50 + i for i in range(n)}
gates = [Gate(PORT + 50 + i, site.store) for i in range(n)]
with site as c:
    key = c.team("acme")

    def load():
        for i in range(1, 2000):
            c.write(i % n, key, i)
            time.sleep(0.1)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(15)
    took = []
    for i in [*range(n), *range(n)]:
        if not c.ready(*range(n)):
            untested("the nodes are not all ready")
        time.sleep(1)
        gates[i].shut, t = True, now()
        wait(lambda: c.readyz(i)[0] == 503, 40)
        took.append(round(now() - t, 1))
        gates[i].shut = False
        if max(took) > 8:
            break
    verdict(max(took) > 8, f"seconds until /readyz failed, node by node: {took}")

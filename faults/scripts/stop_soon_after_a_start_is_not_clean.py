"""Promised (docs/changing.md): on SIGTERM "a voter records in the bucket that its folder is current, or logs that it
could not. After such a clean stop a majority of each group serves without the rest."

Three nodes stop in good order, and node 2 stays off. Node 0 is started and gets SIGTERM again a moment later, as
when an operator sees a wrong option. It exits with 0 and warns of nothing. Nodes 0 and 1 are then started. That is
tried with pauses from 0.1 to 1.1 s.

What goes wrong: the start has spent the token, but its groups have not taken it up yet, so the stop leaves no new
one. The two then wait for node 2, for good.

CONTROL=1 waits 3 s before the SIGTERM.
"""

import time

from rigs.base import E, untested, verdict, wait
from rigs.members import Site

with Site(3, fail=0) as c:
    key = c.team("acme")
    assert wait(lambda: c.write(0, key, 1)[0] == 200, 20)
    c.stop(2)
    tried = 0
    for pause in [3] * 4 if E("CONTROL") else [tenths / 10 for tenths in (7, 9, 5, 11, 3, 1)]:
        before = len(c.log(0)), len(c.log(1))
        c.stop(0, 1)
        c.start(0)
        time.sleep(pause)
        process = c.procs[0]
        c.stop(0)
        if process.returncode or any("not recorded" in c.log(i)[before[i] :] for i in (0, 1)):
            c.start(0, 1, 2)
            c.ready(0, 1, 2)
            c.stop(2)
            continue
        c.start(0, 1)
        tried += 1
        if not c.ready(0, 1, secs=30):
            print(c.readyz(0)[1])
            verdict(
                True,
                f"try {tried}, SIGTERM {pause} s after the start: no warning, and two of three nodes do not serve after 30 s",
            )
    if not tried:
        untested("no stop was clean")
    verdict(c.total(0, key) != 1, f"two of three nodes served after each of {tried} stops")

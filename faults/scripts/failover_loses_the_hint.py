"""Promise: the command line asks for every hint, such as that a total counts each call twice (docs/api.md, Hints), and
commands try the next node when one fails (docs/cli.md, Reaching a cluster).

Each run's root repeats its call's tokens. The script runs `search --sum @tokens`, which warns of that. It kills the
first node in the list of URLs, and runs the command again.

The second try asks for an eighth of the hits, so the answer takes three pages. Only the first has the hint, and
only the last one's is printed. The doubled sum comes without its warning. CONTROL=1 kills the last node instead.
"""

from rigs import base as rig
from rigs.base import CONTROL, untested
from rigs.clients import put, run, span

with rig.Cluster() as c:
    key = c.team("a")
    put(c, key, [span(t, i, {"tokens": 5}, parent=i - 1) for t in range(1, 31) for i in (1, 2)])

    def warns():
        done = run(c, key, "search", "--sum", "@tokens")
        if done.returncode or b"300" not in done.stdout:
            untested("the search failed")
        return b"twice" in done.stderr + done.stdout

    if not warns():
        untested("there is no hint on a healthy cluster")
    dead = 2 if CONTROL else 0
    c.nodes[dead].kill()
    c.nodes[dead].wait()
    if not rig.wait(
        lambda: all(rig.call(p, "POST", "/v1/search", key, {})[0] == 200 for p in c.ports if p != c.ports[dead]), 30
    ):
        untested("no failover")
    rig.time.sleep(3)
    lost = sum(not warns() for _ in range(5))
rig.verdict(lost, f"{lost} of 5 doubled sums came without their warning")

"""docs/admin-api.md: only a repeat with the same `Idempotency-Key` gets a second yes from `may-stop`.

All nodes are upgraded, and the format is not yet raised. One script reserves a stop by plain HTTP, without `Idempotency-Key`. A second,
which has a key as the command does, must not be told yes for the same node.

CONTROL=1 gives the first a key too.
"""

from rigs.base import CONTROL, Cluster, E, call, untested, verdict, wait

c = Cluster(latency="1-5")
new, c.bin = c.bin, E("LAST_RELEASE") or untested("LAST_RELEASE names no binary of 0.4.0")
with c:
    c.bin = new
    for i in range(3):
        c.nodes[i].terminate()
        c.nodes[i].wait()
        c.nodes[i] = c.start(i)
        c.ready() or untested("a node did not come back")

    def ask(key):
        body, headers = {"node": f"http://127.0.0.1:{c.ports[2]}"}, {"Idempotency-Key": key * 32} if key else {}
        return call(c.ports[0], "POST", "/v1/admin/may-stop", "cd" * 32, body, headers)[0]

    wait(lambda: ask("a" if CONTROL else "") == 200, 30) or untested("the first script got no yes")
    second = ask("b")
second in (200, 409) or untested(f"the second script got {second}")
verdict(second == 200, f"the second script got {second}")

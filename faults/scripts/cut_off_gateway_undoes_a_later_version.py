"""Promised (docs/promises.md, 1 and 2): an acknowledged span survives a minority being cut off. Bug 312: a write that
timed out must not undo a later version.

Node 2 is cut off from its peers for about 2.5 s, and never pauses. A client sends it spans and annotations through
a proxy, and gives up after 2 s. It sends later versions to node 0, which acknowledges them, and a search finds
them. The links return. The proxy does not pass a client's close on, as in bug 312's script.

What goes wrong: the ledger says that the old commit was overtaken, and node 2 proposes it again as if it had seen
the later one.

CONTROL=1: node 2 is also paused for 0.7 s during the cut, which the fix notices. Needs root, for a network of its
own.
"""

import signal
import subprocess
import time

from rigs.base import CONTROL, PORT, E, call, now, request, span, threads, untested, verdict
from rigs.members import own_names
from rigs.surroundings import Place, Proxy

own_names()


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Marked(Place):
    """Node 2 has a group of its own, by which its packets are known."""

    def spawn(s, name, where, *args):
        return subprocess.Popen(
            ["taskset", "-c", where, s.bin, *map(str, args)],
            env=s.env,
            stdout=open(f"{s.dir}/{name}.log", "a"),
            stderr=subprocess.STDOUT,
            group=4242 if name == "node2" else None,
        )


with Marked(3, fail=0) as c:
    keys, old, new = [c.team(f"t{i}") for i in range(8)], {}, {}
    Proxy(PORT + 90, c.api(2))
    peers = ",".join(str(c.api(i) + 1) for i in range(3))

    def send(port, i, text, timeout):
        if i < 8:
            return call(port, "POST", "/v1/traces", keys[i], request([span(1, 1, {"text": text})]), timeout=timeout)[0]
        return call(
            port,
            "POST",
            "/v1/annotations",
            keys[i - 8],
            {"annotations": [{"trace_id": "%032x" % 1, "name": "state", "value": text}]},
            timeout=timeout,
        )[0]

    def having(text):
        return {
            i for i in range(16) if c.ids(keys[i % 8], ("@text:" if i < 8 else "@note.state:") + text, via=0) == {1}
        }

    if any(send(c.api(n), i, "first", 10) != 200 for n in (0, 2) for i in range(16)):
        untested("no first versions")
    began = now()
    nft(
        "table inet cut { chain out { type filter hook output priority 0; meta skgid 4242 tcp dport {%s} ct mark set 1; ct mark 1 drop; tcp dport %d drop; tcp sport %d drop; }; }"
        % (peers, c.api(2) + 1, c.api(2) + 1)
    )
    threads(16, lambda i: old.update({i: send(PORT + 90, i, "older", float(E("PATIENCE", 2)))}))
    if CONTROL:
        c.signal(signal.SIGSTOP, 2)
        time.sleep(0.7)
        c.signal(signal.SIGCONT, 2)
    threads(16, lambda i: new.update({i: send(c.api(0), i, "newer", 5)}))
    before = having("newer")
    nft("delete table inet cut")
    cut = now() - began
    tried = {i for i in before if old[i] == "TimeoutError" and new[i] == 200}
    if not tried:
        untested(f"the writes did not go as planned: {old} {new}")
    time.sleep(6)
    undone = having("older") & tried
    verdict(
        undone,
        f"after a cut of {cut:.1f} s, {sum(i < 8 for i in undone)} spans and {sum(i >= 8 for i in undone)} annotations of {len(tried)} acknowledged ones are back at the abandoned version",
    )

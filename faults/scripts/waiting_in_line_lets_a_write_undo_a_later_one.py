"""Promised (docs/api.md, Late requests): a write replaces no version that was saved over 0.8 s after it arrived.

Does: node 2 dies while it updates span 1, and leaves a place in the ledger's line. A write of spans 1 and 2 goes to
node 0, and waits behind that. A second after it was sent, node 1 gets a later version of span 2, and acknowledges it.
CONTROL=1 lets node 2's updates end before it dies.

Goes wrong: the first write's horizon moves on with each round of waiting, though it holds no place for span 2.
"""

import threading
import time

from rigs.base import CONTROL, call, request, span, threads, untested, verdict
from rigs.surroundings import Place

TEAMS = 6
with Place(3, latency="1-5", fail=0) as c:
    keys, tried, undone = [c.team(f"t{i}") for i in range(TEAMS)], [], []
    over, dead = threading.Event(), threading.Event()

    def send(via, team, ids, text):
        return call(c.api(via), "POST", "/v1/traces", keys[team], request([span(n, n, {"text": text}) for n in ids]))

    def client(i):
        role, team = divmod(i, TEAMS)
        if role < 2:
            while not over.is_set():
                send(2, team, [1], f"update {time.time_ns()}")
        elif role == 2:
            dead.wait()
            older[team] = send(0, team, [1, 2], "older")
        elif role == 3:
            dead.wait()
            time.sleep(1)
            newer[team] = send(1, team, [2], "newer")
        else:
            time.sleep(1.3)
            if CONTROL:
                over.set()
                time.sleep(1)
            c.kill(2)
            over.set()
            dead.set()

    for _ in range(4):
        older, newer = {}, {}
        for key in keys:
            c.save(key, [1, 2], "first")
        over.clear()
        dead.clear()
        threads(4 * TEAMS + 1, client)
        saved = [team for team in newer if newer[team][0] == 200]
        tried += saved
        undone += [round(older[team][2], 1) for team in saved if c.ids(keys[team], "older") == {1, 2}]
        if undone:
            break
        c.start(2)
        c.ready(0, 1, 2) or untested("node 2 did not return")
    tried or untested("no later version was saved")
    verdict(undone, f"{len(undone)} of {len(tried)} later versions were undone, by writes that took {undone} s")

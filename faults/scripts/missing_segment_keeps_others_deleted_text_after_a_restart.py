"""Promised (docs/promises.md): a segment that is damaged "delays only its own text. It keeps only its own traces'
deletions pending".

A team has two segments, and the newer is missing. A trace of the older is deleted, and that one is rewritten. The node
is restarted, as any change of leader would do, before the replaced object is deleted.

Goes wrong: that object stays in the bucket with the deleted text, for as long as the unrelated segment is missing.

CONTROL=1 leaves out the restart.
"""

import os
import signal

from rigs.backups import Lab, Nodes, Store, plain
from rigs.base import CONTROL, span, untested, verdict, wait
from rigs.upkeep import canary, delete, holding, info

with Lab() as lab:
    store, word = Store(lab), canary()
    c = Nodes(lab, store.url + "/live", 1, flags=["--ledger-groups", 1, "--seal-after", "5s"])
    key = c.team("a")
    c.put(key, [*plain(0, 100), span(9999, 1, {"text": word})])
    c.flush()
    first = set(store.files("live"))
    c.put(key, plain(100, 5000))
    c.flush()
    if info(c, "a")["segments"] != 2:
        untested("the segments were merged")
    os.unlink(max(set(store.files("live")) - first, key=os.path.getsize))
    wait(lambda: False, 6)  # so that the leader has seen both
    before = set(store.files("live"))
    delete(c, key, 9999)
    if not wait(lambda: set(store.files("live")) - before, 30):
        untested("nothing was rewritten")
    wait(lambda: False, 1)
    if not CONTROL:
        c.stop(how=signal.SIGTERM)
        c.start()
        assert c.ready()
    wait(lambda: not holding(store.dir, [word]) and not info(c, "a")["deletions_pending"], 90)
    left, status = holding(store.dir, [word]), c.admin("GET", "/status")
    pending = status["teams"]["a"]["deletions_pending"]
    verdict(left or pending, f"{pending} pending, the text is in {left.get(word)}; {status['erasure_refused']}")

"""Promised (docs/promises.md): "A segment that is damaged, or whose rewrite fails, keeps only the deletions of its own
traces pending."

Does: a segment and its directory go missing, as in an old copy of a bucket. A trace that was never in it is
deleted. CONTROL=1 keeps the directory.

Goes wrong: the deletion stays pending for good, though its text is erased. At 50,000 the team's deletions get 429s.
"""

import os
import shutil
import time

from rigs.backups import Lab, Nodes, Store, plain
from rigs.base import CONTROL, span, verdict, wait
from rigs.upkeep import delete, info

with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, store.url + "/b", 1)
    key = c.team("a")
    c.put(key, plain(0, 50))
    c.flush()
    first = sorted(store.files("b"), key=os.path.getsize)
    c.put(key, [span(99, 99)] + plain(100, 5))
    c.flush()
    c.stop()
    [os.remove(f) for f in first[CONTROL:]]
    shutil.rmtree(c.dir + "/n0/cache")
    c.start()
    assert c.ready()
    delete(c, key, 99)
    done = wait(lambda: time.sleep(2) or not info(c, "a")["deletions_pending"], 125)
    verdict(not done, f"deletions_pending is {info(c, 'a')['deletions_pending']}")

"""Promised (docs/recovery.md): "Listed spans are in no search. They stay until they are imported or discarded." Three
nodes. A request gets a 412, two nodes are lost, and `accept-loss` lists its three new spans. The node crashes just
after an import of them, and its ledger is corrupt, for which docs/failures.md says to run `accept-loss`.

What goes wrong: the three spans stand, and are listed again, and the status counts them.

CONTROL=1: a flush comes before the crash.
"""

import shutil
import time

from rigs.base import request, untested, verdict
from rigs.recovery import CONTROL, Site, version

with Site() as c:
    key = c.team("a")
    c.flushed()
    c.faults(outage=True)
    c.save(key, [version(1, "right")])
    st = c.ask(
        "POST",
        "/v1/traces",
        key,
        request([version(n, "wanted") for n in range(1, 5)]),
        headers={"Tidewrack-Revision": "0"},
    )[0]
    if st != 412:
        untested(f"the request got {st}")
    time.sleep(0.5)
    c.kill(1, 2)
    c.faults(outage=False)
    c.accept_loss()
    c.texts(key)
    c.flushed()
    time.sleep(2)
    c.flushed()
    if len(c.listed("a")[0]) != 4:
        untested("the request is not listed")
    print(c.cli("lost-and-found", "import", "a", "--reason", "refused"))
    if len(c.texts(key)) != 4:
        untested("nothing was imported")
    if CONTROL:
        c.flushed()
    c.kill(0)
    shutil.rmtree(c.folder(0) + "/ledger")
    c.start(0)
    c.accept_loss()
    texts = c.texts(key)
    both = sorted(n for s in c.listed("a")[0] if texts.get(n := int(s["span_id"], 16)) == "wanted")
    verdict(both, f"{texts} stand; spans {both} both stand and are listed")

"""Promised (docs/cli.md): `import --keep since-restore` keeps what was sent since the last `accept-loss`.

A cluster of format 5, founded by release 0.3.0 (FORMAT_5), keeps its ledger and one holder of an unsealed span.
After `accept-loss` a client sends that span again as it is, and the rescue then brings another version of it.

Goes wrong: that older write replaces the client's.

CONTROL=1 has format 6.
"""

import time
from pathlib import Path

from rigs.base import request, untested, verdict
from rigs.formats import format_5
from rigs.recovery import CONTROL, HOLDING, VOTING, Site, version

flags = ["--ledger-groups", 1, "--replicas", 3, "--seal-after", "10min"]
c = Site(4, 1, own=lambda i: HOLDING if i else VOTING, flags=flags)
new = c.bin
c.bin = new if CONTROL else format_5()
with c:
    key = c.team("a")
    time.sleep(3)
    c.save(key, [version(1, "right")], node=1)
    time.sleep(1)
    c.kill(*range(4))
    c.bin = new
    c.start(0, 1)
    time.sleep(5)
    c.accept_loss()
    if (got := c.texts(key)) != {1: "right"}:
        untested(f"a search gets {got}")
    time.sleep(3)
    c.save(key, [version(1, "right")])
    file = Path(c.dir, "unsealed")
    file.write_bytes(request([version(1, "mistake")]))
    status, said = c.cli("import", file, "--keep", "since-restore", key=key)
    if status or not isinstance(got := c.texts(key), dict):
        untested(f"the rescue said {said}, and a search gets {got}")
    verdict(got != {1: "right"}, f"the version that stands is {got.get(1)!r}")

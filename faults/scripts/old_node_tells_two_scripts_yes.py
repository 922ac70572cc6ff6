"""Promised (docs/changing.md): `may-stop` is safe for several operators and scripts at once.

Two nodes of three are upgraded. Two scripts ask the third, of release 0.3.0 (FORMAT_5), whether node 0 may stop.

Goes wrong: both get a yes, so the slower may stop it again after the faster has gone on to the next node.

CONTROL=1 asks an upgraded node.
"""

from rigs.base import CONTROL, E, untested, verdict
from rigs.members import Site

c = Site(3)
new, c.bin = c.bin, E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")
with c:
    c.bin = new
    c.stop(0, 1)
    c.start(0, 1)
    if not c.ready(0, 1, 2):
        untested("the upgraded nodes are not ready")
    first, second = (c.cli(1 if CONTROL else 2, "may-stop", c.peer(0), "--wait", wait) for wait in ("60s", "2s"))
    if first[0]:
        untested(f"the node may not stop: {first[1]}")
    verdict(second[0] == 0, f"the second script is told: {second[1]}")

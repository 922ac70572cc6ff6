"""Promise: "Every span that is not saved is counted as rejected" (docs/promises.md). The contract's rule for a
record's id does imply this loss.

A program logs one line 20 times in a millisecond, which is the precision of JavaScript's SDK. The SDK's batch ends
after the tenth.

Both requests get a plain 200, and 10 records are saved. CONTROL=1 has all in one batch.
"""

import struct

from rigs import base as rig
from rigs.base import CONTROL, ld, untested
from rigs.clients import get, post

record = ld(
    2,
    b"\x09"
    + struct.pack("<Q", rig.NOW // 10**6 * 10**6)
    + ld(5, ld(1, "row skipped"))
    + ld(9, b"1" * 16)
    + ld(10, b"2" * 8),
)
with rig.Cluster() as c:
    key = c.team("a")
    for size in [20] if CONTROL else [10, 10]:
        if get(c, key, "/v1/logs", "POST", rig.request([record] * size)):
            untested("a partial success")
    total = post(c, key, "/v1/search", {"q": "skipped", "count": True})["total"]
rig.verdict(total != 20, f"20 records were acknowledged, and {total} are saved")

"""Promise: a transcript gives a run's messages and tool calls, and `size_bytes` is a cut text's whole length
(docs/api.md, Transcripts).

A model asks for `pay`, which runs. Then `pay` runs again, unasked, in a span without arguments or result. A last
span fails with a message of 3 MB.

The second run is in no entry, and the error has 2,097,152 bytes. CONTROL=1 has another tool the second time, and a
message of 1 MB.
"""

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import asks, chat, get, put, said, span, tool

size = 10**6 * (1 if CONTROL else 3)
with rig.Cluster() as c:
    key = c.team("a")
    again = span(
        1, 3, {"gen_ai.operation.name": "execute_tool", "gen_ai.tool.name": "refund" if CONTROL else "pay"}, parent=99
    )
    put(
        c,
        key,
        [
            chat(1, 1, [said("user", "hi")], [asks("pay", {"n": 1})]),
            tool(1, 2, "pay", {"n": 1}, "ok"),
            again,
            span(1, 4, error="e" * size),
        ],
    )
    entries = get(c, key, "/v1/traces/%032x/transcript" % 1)["entries"]
calls = sum(e["kind"] == "tool_call" for e in entries)
rig.verdict(
    calls != 2 or entries[-1]["size_bytes"] != size,
    f"2 tools ran and {calls} are shown; an error of {size} bytes has size_bytes {entries[-1]['size_bytes']}",
)

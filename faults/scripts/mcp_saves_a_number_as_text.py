"""Promise: MCP's `annotate` takes "one of `value` (text), `number`, `flag` and `remove`" (docs/mcp.md), and its schema
gives their types.

An agent scores ten traces with `"number": "0.9"`, in quotes, as models often write arguments. Every other numeric
argument refuses that.

Each call says `saved`, but saves text. So `@note.score:>0.5` finds none. A right fix may refuse the call, or save
the number.

CONTROL=1 leaves out the quotes.
"""

from rigs import base as rig
from rigs.base import CONTROL, untested
from rigs.clients import mcp, put, span

with rig.Cluster() as c:
    key = c.team("a")
    put(c, key, [span(i, i) for i in range(1, 11)])
    saved = sum(
        mcp(c, key, "annotate", trace_id="%032x" % i, name="score", number=0.9 if CONTROL else "0.9").get("saved", 0)
        for i in range(1, 11)
    )
    if CONTROL and not saved:
        untested("annotate saves nothing")
    reply = mcp(c, key, "count", q="@note.score:>0.5")
rig.verdict(
    reply["total"] != saved,
    f"{saved} scores of 0.9 were saved as `number`, and {reply['total']} are over 0.5; hint: {reply.get('hint')}",
)

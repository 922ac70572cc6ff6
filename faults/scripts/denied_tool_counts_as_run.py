"""Promise: `@call.tool` is "only on the span that ran the tool", and "A call counts once".

Two runs of pydantic-ai have a tool that raises `ApprovalRequired`. One payment is approved and then runs. The other
is denied, and never runs. The spans have the keys that pydantic-ai 2.86.0 sends.

`@call.tool:=send_money` counts 3 payments in 2 traces, for 1 in 1. CONTROL=1 leaves out the spans of the requests
for approval.
"""

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import post, put, span


def tool_span(trace, sid, **more):
    keys = {
        "gen_ai.operation.name": "execute_tool",
        "gen_ai.tool.name": "send_money",
        "gen_ai.tool.call.id": "c1",
        "gen_ai.tool.call.arguments": '{"amount":900}',
    }
    return span(trace, sid, {**keys, **more}, "execute_tool send_money", parent=99)


with rig.Cluster() as c:
    key = c.team("a")
    asked = (
        [] if CONTROL else [tool_span(t, 1, **{"pydantic_ai.tool.deferral.name": "ApprovalRequired"}) for t in (1, 2)]
    )
    put(c, key, asked + [tool_span(1, 2, **{"gen_ai.tool.call.result": "sent"})])
    table = {"measures": ["spans", "traces", "sum(@input->amount)"]}
    got = [
        row["values"]
        for row in post(c, key, "/v1/search", {"q": "@call.tool:=send_money", "aggregate": table})["aggregate"]["rows"]
    ]
rig.verdict(got != [[1, 1, 900]], f"one payment of 900 ran; calls, traces and amount are {got}")

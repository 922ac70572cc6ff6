"""Promise: `@call.tool:=send_money @input->amount:>1000` finds "each run of that tool with such an argument", and
`@tool->a` "looks in each call's arguments and result" (docs/query-language.md).

A payment of 5,000 has its arguments as a key-value list, as OpenTelemetry's instrumentation of google-genai sends
them. One of 7 has JSON text.

The search finds nothing and the sum is 7. CONTROL=1 has JSON text in both.
"""

import json

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import post, put, span, tool

with rig.Cluster() as c:
    key = c.team("a")
    large = {"amount": 5000}
    keys = {
        "gen_ai.operation.name": "execute_tool",
        "gen_ai.tool.name": "send_money",
        "gen_ai.tool.call.arguments": json.dumps(large) if CONTROL else large,
    }
    put(c, key, [span(1, 1, keys), tool(2, 1, "send_money", {"amount": 7}, "ok")])
    replies = [
        post(c, key, "/v1/search", {"q": f"@call.tool:=send_money @{alias}->amount:>1000", "count": True, "hint": True})
        for alias in ("input", "tool")
    ]
    replies.append(post(c, key, "/v1/search", {"q": "@call.tool:=send_money", "sum": ["@input->amount"], "hint": True}))
got = [r.get("total", r.get("sums")) for r in replies]
rig.verdict(
    got != [1, 1, {"@input->amount": 5007}],
    f"large payments by @input and by @tool, and the sum: {got}; warnings: {[r.get('hint') or r['unknown_fields'] for r in replies]}",
)

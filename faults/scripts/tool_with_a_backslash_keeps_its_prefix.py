"""docs/query-language.md, A call counts once: "A tool's span without a tool name has its traceloop.entity.name, or
else its own name, less a leading `execute_tool `."

Two spans are named `execute_tool App\\Tools\\Search`, after a PHP class. Only the first also has `gen_ai.tool.name`.
Both ran the same tool.

The prefix is kept if the rest has a backslash. So `@call.tool:=` misses the second span, and a count by
`@call.tool` shows two tools.

CONTROL=1 names the tool App.Tools.Search.
"""

import json
import sys

from rigs.base import Cluster, E, brief, span, verdict
from rigs.measures import ask, attrs, save

tool = "App.Tools.Search" if E("CONTROL") else r"App\Tools\Search"
with Cluster(latency="1-5") as c:
    key = c.team("t")
    save(
        c,
        key,
        (
            span(1, i + 1, attrs({"gen_ai.operation.name": "execute_tool", **more}), name="execute_tool " + tool)
            for i, more in enumerate([{"gen_ai.tool.name": tool}, {}])
        ),
    )
    found, counted = ask(c, key, q="@call.tool:=" + json.dumps(tool), count=True), ask(c, key, count_by=["@call.tool"])
    if (found[0], counted[0]) != (200, 200):
        print("no answer:", brief(found), brief(counted))
        sys.exit(2)
counts = {it["value"]: it["count"] for it in counted[1]["counts"]["@call.tool"]["values"]}
verdict(found[1]["total"] != 2 or counts != {tool: 2}, f"{found[1]['total']} of 2 runs were found; by tool: {counts}")

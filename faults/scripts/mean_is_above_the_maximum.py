"""docs/api.md, Grouped measures: "No measure is an estimate", and rows fall by the first measure, and then rise by
their keys.

Every span costs 0.1. Group `a` has one span, and group `b` has three. Both means are exactly 0.1, so `a` comes
first.

The sum is rounded to a double before it is divided. The mean of `b` is 0.10000000000000002, above its maximum, and
`b` comes first.

CONTROL=1 has the cost 0.25.
"""

import sys

from rigs.base import Cluster, E, brief, span, verdict
from rigs.measures import ask, attrs, save

cost = 0.25 if E("CONTROL") else 0.1
with Cluster(latency="1-5") as c:
    key = c.team("t")
    save(c, key, (span(1, i + 1, attrs({"cost": cost, "agent": agent})) for i, agent in enumerate("abbb")))
    reply = ask(c, key, aggregate={"by": ["@agent"], "measures": ["avg(@cost)", "max(@cost)"]})
    if reply[0] != 200:
        print("no answer:", brief(reply))
        sys.exit(2)
rows = [row["by"] + row["values"] for row in reply[1]["aggregate"]["rows"]]
verdict(rows != [["a", cost, cost], ["b", cost, cost]], f"agent, mean and maximum: {rows}")

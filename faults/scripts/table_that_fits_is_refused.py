"""docs/api.md: `aggregate.limit` is up to 10,000, and a search gets a 400 if "its results can't fit a node's memory
for searches (44-59 MiB at 1 GiB)". Promise 5: otherwise it is answered.

21,000 spans each have a distinct input and output of 1.9 KB. A table by both asks for 10,000 rows, which take 37
MiB.

It gets a final 400, "the results take over 59 MiB". The coordinator keeps twice `limit` rows before it drops any,
and counts them all as results.

CONTROL=1 has 10,000 spans, and so a reply of the same size.
"""

import random
import sys

from rigs.base import Cluster, E, prose, span, verdict
from rigs.measures import ask, attrs, save

SPANS = 10_000 if E("CONTROL") else 21_000
text = prose(500, random.Random(1))[:1900]
with Cluster(latency="1-5") as c:
    key = c.team("t")
    save(
        c,
        key,
        (
            span(i + 1, i + 1, attrs({"input.value": f"{i} {text}", "output.value": f"{text} {i}"}))
            for i in range(SPANS)
        ),
    )
    st, reply, _ = ask(c, key, aggregate={"by": ["@input.value", "@output.value"], "limit": 10_000})
    if st not in (200, 400):
        print(f"the search was not carried out: {st} {reply}")
        sys.exit(2)
said = (reply["aggregate"]["groups"], len(reply["aggregate"]["rows"])) if st == 200 else reply["error"]["message"]
verdict(said != (SPANS, 10_000), f"the reply was {st}: {said}")

"""Promise 5: a request that is alone on a healthy cluster is answered if it can be within 60 s. docs/api.md, Grouped
measures: the groups and their distinct values "go through a temporary file. Past 2 GiB the search gets a 400."

300,000 calls come from 3,000 agents, each with its own system prompt of 2 KB, which all run through the same hours.
A table by prompt has four `distinct` measures, each with one value in a group. So the groups and their values take
about 30 MB.

It gets a final 400, "the values or traces to count take over 2 GiB". Once the groups fill more than three pages,
the scan cuts time into windows. Every window has the same groups, so it cuts again, until nearly every span is a
group of its own in the temporary file.

CONTROL=1 has the same spans and groups, but one agent runs after another.
"""

import random
import sys

from rigs.base import NOW, Cluster, E, prose, span, verdict
from rigs.measures import ask, attrs, save

SPANS, AGENTS = 300_000, 3000
text = prose(500, random.Random(1))[:1950]
of_agent = [
    attrs(
        {
            "gen_ai.system_instructions": f"You are agent {n:04}. {text}",
            "gen_ai.response.model": f"model-{n % 5}",
            "region": f"r{n % 3}",
            "version": n % 7,
        }
    )
    for n in range(AGENTS)
]
with Cluster(latency="1-5") as c:
    key = c.team("t")
    save(
        c,
        key,
        (
            span(
                i // 5 + 1,
                i + 1,
                of_agent[i * AGENTS // SPANS if E("CONTROL") else i % AGENTS],
                start=NOW - (SPANS - i) * 10**8,
            )
            for i in range(SPANS)
        ),
        3000,
    )
    if c.flush()[0] != 200:
        print("the flush failed")
        sys.exit(2)
    c.compact()
    st, reply, took = ask(
        c,
        key,
        2,
        aggregate={
            "by": ["@gen_ai.system_instructions"],
            "limit": 3,
            "measures": [
                "spans",
                "distinct(@call.model)",
                "distinct(@span.status)",
                "distinct(@region)",
                "distinct(@version)",
            ],
        },
    )
    if st not in (200, 400):
        print(f"the search was not carried out: {st} {reply}")
        sys.exit(2)
    said = (
        (reply["aggregate"]["groups"], reply["aggregate"]["rows"][0]["values"])
        if st == 200
        else reply["error"]["message"]
    )
verdict(
    said != (AGENTS, [SPANS // AGENTS, 1, 1, 1, 1]),
    f"{AGENTS} groups of {SPANS} spans; the reply was {st} after {took:.1f} s: {said}",
)

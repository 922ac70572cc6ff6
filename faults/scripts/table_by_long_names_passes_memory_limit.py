"""Promise 5: no node's resident memory passes --memory-limit.

600 spans have distinct names of 300 KB, such as a whole bulk statement. They are sealed, and the nodes of 1 GiB are
idle. One search groups them by `name`, with `traces` and three `distinct` measures, and asks for three rows. Any
reply is taken, a 400 too.

The groups are spilled in thousands of runs of one key each. To merge them, the coordinator loads the first block
and the first key of every run, of every measure, in one step that nothing has reserved or can stop. That is twice
the whole temporary file.

CONTROL=1 groups the same spans by `@span.trace_id`, with the same measures.
"""

import random
import sys
import time

from rigs.base import Cluster, E, prose, span, verdict
from rigs.measures import ask, attrs, save

statement = prose(70000, random.Random(1))[:300_000]
with Cluster(latency="1-5") as c:
    key = c.team("t")
    save(c, key, (span(i + 1, i + 1, attrs({"rows": i}), name=f"INSERT {i} {statement}") for i in range(600)), 10)
    if c.flush()[0] != 200:
        print("the flush failed")
        sys.exit(2)
    c.compact()
    before = max(c.mem())
    if before > 800:
        print(f"the nodes had {before} MiB before the search")
        sys.exit(2)
    st, reply, took = ask(
        c,
        key,
        aggregate={
            "by": ["@span.trace_id" if E("CONTROL") else "name"],
            "limit": 3,
            "measures": ["traces", "distinct(@rows)", "distinct(@span.status)", "distinct(@call.model)"],
        },
    )
    time.sleep(5)
    peaks = c.mem()  # The step goes on after the refusal.
    said = reply["aggregate"]["groups"] if st == 200 else reply and reply["error"]["message"]
    bad = max(peaks) > 1024 or min(peaks) < 0 or st == 200 and said != 600
    if not bad and st not in (200, 400):
        print(f"the search was not carried out: {st} {said}")
        sys.exit(2)
verdict(
    bad, f"peak {max(peaks)} MiB of 1024 ({before} before the search); the reply was {st} after {took:.1f} s: {said}"
)

"""Promise 6: while one team floods the cluster with searches, other teams' median search latency stays within 2x of
unloaded.

One span of 20 MB has a JSON array in `mlflow.chat.tokenUsage`. Twelve clients of its team ask in turn for its
`@call.model`, by a search and by `matches`, and obey refusals. Three other teams make ten small counts a second.

What goes wrong: `@call` walks that text eight times in one step of over a second. Two such steps hold all of a
node's threads for CPU work.

CONTROL=1 has the same text under another key. The script allows 5x, for noise.
"""

import random
import statistics
import threading
import time

from rigs.base import WORDS, Cluster, call, clients, prose, request, span, threads, untested, verdict
from rigs.memory import CONTROL, teams

with Cluster() as c:
    key, others = (
        c.team("t"),
        teams(c, 3, lambda _: request([span(i + 1, i + 1, {"text": prose(50)}) for i in range(300)])),
    )
    values = {
        "output.value" if CONTROL else "mlflow.chat.tokenUsage": "[" + "[]," * 6_600_000 + "[]]",
        "gen_ai.response.model": "m",
    }
    if c.put(key, request([span(1, 1, values)]), 5)[0] != 200 or c.flush()[0] != 200:
        untested("the span was not saved")

    def counts(secs):
        rows = []

        def one(i):
            time.sleep(i / 10)
            rows.append(call(c.ports[i % 3], "POST", "/v1/search", others[i // 3 % 3], {"q": WORDS[0], "count": True}))

        threads(10 * secs, one)
        return statistics.median(r[2] for r in rows) * 1e3, max(r[2] for r in rows), sum(r[0] != 200 for r in rows)

    counts(3)
    base = counts(4)[0]
    seen = {}
    asks = [
        ("/v1/search", {"fields": ["call.model"]}),
        ("/v1/traces/%032x/spans/%016x/matches" % (1, 1), {"q": "@call.model:=m"}),
    ]

    def ask():
        path, body = random.choice(asks)
        return call(random.choice(c.ports), "POST", path, key, body)

    load = threading.Thread(target=lambda: seen.update(clients(12, 17, ask)))
    load.start()
    time.sleep(2)
    p50, most, refused = counts(15)
    load.join()
    if seen.get(200, 0) < 5:
        untested(f"the reads got {seen}")
verdict(
    p50 > 5 * base,
    f"other teams' median {p50:.1f} ms, {p50 / base:.1f}x of {base:.1f}; slowest {most:.1f} s, {refused} of 150 refused; the team's replies {seen}",
)

"""Promised (docs/failures.md, An outage of the bucket): a team's writes get a 503 once IT meets one of three limits,
and "other teams go on". The teams on a node of 1 GiB "share" 686,000 unsealed spans.

Three nodes with default settings lose the bucket. Forty teams, one after another, send requests of 4,000 spans
until they are refused. Then a team that has one small span in all sends spans of 8 and 20 MB, and obeys the retry
hints.

What goes wrong: the forty are let in up to about 2.7 million spans. The ledger's charge for those takes all of each
node's memory, so every large span of the bystander gets a 503 until the bucket is back. CONTROL=1: the same outage,
but only one team fills its limit.
"""

import time

from rigs.base import E, now, untested, verdict
from rigs.many import Many
from rigs.writes import cause, one_span, tiny, words

with Many(3, apart=False) as c:
    keys, bystander = [c.team(f"t{i}") for i in range(40)], c.team("bystander")
    assert c.put(bystander, one_span(1, b"hello"), 5)[0] == 200
    c.faults(outage=True)
    held = 0
    end = now() + 120
    for key in keys[: 1 if E("CONTROL") else None]:
        sent = 0
        while now() < end and c.put(key, tiny(sent, 4000))[0] == 200:
            sent += 4000
        held += sent
    if now() > end or held < 100_000:
        untested(f"the teams did not meet their limits ({held} spans)")
    replies = []
    for n, size in enumerate([8_000_000, 20_000_000] * 3):
        replies.append(c.put(bystander, one_span(2 + n, words(size))))
        time.sleep(1)
    refused = [r for r in replies if r[0] != 200]
    verdict(
        len(refused) > 1,
        f"other teams hold {held} unsealed spans; {len(refused)} of {len(replies)} writes of the bystander were refused {set(map(cause, refused)) or ''}; resident MiB {c.mem('VmRSS')}",
    )

"""Promise 5: "A retry hint means that retrying can help. A request that is alone on a healthy cluster is answered if
it can be within 60 s. Otherwise it gets a 400."

An idle cluster gets one span of 66 MB with 5.55 million keys in a list, which is within the limits of
docs/sending-traces.md. The client obeys the retry hints, six times.

What goes wrong: each try is let in, runs for 8 s, takes its writer to 15/16 of its memory, and is stopped with a
503 and a hint. Only a search can be judged hopeless. CONTROL=1 has 4 million keys. A 200, a 400 or a 413 passes.
"""

import time

from rigs.base import Cluster, ld, request, span, verdict
from rigs.memory import CONTROL, LIMIT, Watch, attr, over, with_keys

with Cluster() as c:
    watch, key, replies = Watch(c), c.team("t"), []
    body = request(
        [
            span(
                1,
                1,
                attr(
                    "k" * 45,
                    ld(6, with_keys(4_000_000 if CONTROL else 5_550_000, b"\x0a\x0a\x0a\x04", b"\x12\x02\x10\x01")),
                ),
            )
        ]
    )
    while len(replies) < 6 and replies[-1:] in ([], [503], [429]):
        time.sleep(5 * bool(replies))
        replies.append(c.put(key, body)[0])
    peaks, _ = watch.take()
verdict(replies[-1] not in (200, 400, 413) or over(peaks), f"replies {replies}; peaks of {peaks} MiB of {LIMIT}")

"""Promised (CONTRACT.md): a limit admits 120% "plus one request". docs/teams.md: downloads are slowed "all but one".
journal/bugs/bug-390: "A lone download never is." An idle team with a small limit reads one trace that has a large span.

What goes wrong: the work before the first part fills the minute, so no stream is the one that may go on. It gets a
part each 5 s for a minute.

CONTROL=1 has a limit whose minute has room for that work.
"""

import random
import time

from rigs.access import CONTROL, Teams, tid
from rigs.base import call, prose, span, untested, verdict

with Teams() as c:
    key, phrases = c.make("acme"), [prose(3) for _ in range(200_000)]
    c.save(key, [span(1, 1, {"t": " ".join(random.choices(phrases, k=2_800_000))})])
    c.save(key, [span(1, i, {"t": prose(300)}) for i in range(2, 3000)])
    c.flush()
    c.limit("acme", search_cpu_ms_per_s=100 if CONTROL else 1)
    st, body, took = call(c.ports[0], "GET", "/v1/traces/" + tid(1), key, headers={"X-Raw": "1"})
    time.sleep(1)
    used = c.status("acme")["search_cpu_ms"]
    if used < 70:
        untested(f"the read took only {used} ms of CPU")
verdict(
    st != 200,
    f"the only read got {st} and {len(body or '')} bytes in {took:.1f} s, for {used} ms of CPU",
    slow=took > 20,
)

"""Promised (promise 5): "A retry hint means that retrying can help." docs/admin-api.md: "repeat the request until it
gets a 200 or a 404." The bucket takes a second for each request. One key is revoked every 2 s, as where each agent
has its own. Beside that, the revocation of one more is repeated for 30 s.

What goes wrong: every try gets a 503, though checkpoints keep arriving. A try
waits for a checkpoint with all of the group's removals, also those that came after its own.

CONTROL=1 revokes no other keys.
"""

import threading
import time

from rigs.access import ADMIN, CONTROL, Teams
from rigs.base import E, now, verdict

with Teams() as c:
    c.make("acme")
    mine, *others = ("/v1/admin/teams/acme/keys/" + c.key("acme", "write")["id"] for _ in range(22))
    c.faults(latency_ms="{0}-{0}".format(E("LATENCY", 1000)))
    for i, path in enumerate([] if CONTROL else others):
        timer = threading.Timer(2 * i, c.ask, ("DELETE", path, ADMIN), {"secs": 0})
        timer.daemon = True
        timer.start()
    time.sleep(5)
    end, tries = now() + 30, []
    while now() < end and not any(st in (200, 404) for st, _ in tries):
        st, _, took = c.ask("DELETE", mine, ADMIN, secs=0)
        tries.append((st, round(took, 1)))
verdict(tries[-1][0] not in (200, 404), f"the tries got (status, seconds) {tries}")

"""One wrong clock expires no span."""

import time

from rig import expect, takes
from rig.clock import shifted
from rig.otlp import DAY, span


@takes(30)
def test_a_clock_that_goes_from_behind_to_ahead_expires_nothing(rig):
    """Bug 235. Only two clocks answer: the node's, which is right, and its gateway's."""
    behind, ahead = shifted("-30d"), shifted("+30d")
    site = rig.single(flags=["--replicas", 1])
    key = site.team("acme")
    site.retain("acme", 7 * 86400)
    site.put(key, [span(i + 1, 1, start=time.time_ns() - i * DAY // 20) for i in range(100)])
    for clock in behind, ahead:
        site.serve(1, flags=["--roles", "gateway"], under=clock)
        time.sleep(8)
        site.kill(1)
    left = site.count(key)
    expect(left == 100, f"{left} of 100 spans are left")

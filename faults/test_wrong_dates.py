"""A date that the node and its store both have wrong at a start erases nothing, if it is put right soon."""

import time

from rig import expect, takes, wait
from rig.clock import shifted
from rig.otlp import span


@takes(30)
def test_a_first_retention_under_a_wrong_date_erases_nothing(rig):
    ahead, site = shifted("+40d"), rig.single(fail=0)

    def reboot(clock):
        site.kill(0, "store0")
        site.start_store(under=clock)
        site.serve(0, under=clock)

    key = site.team("acme")
    site.put(key, [span(1, 1, start=time.time_ns())])
    site.flush()
    reboot(ahead)
    site.retain("acme", 30 * 86400)
    assert site.count(key) == 0
    reboot([])
    expect(wait(lambda: site.count(key) == 1, 15), f"{site.count(key)} of 1 spans of today are left")

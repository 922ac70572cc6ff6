"""Searches that all nodes let in, and that one or two must work on, are refused before the work or not at all."""

import time

from rig import expect, now, side_by_side, sleep_until, takes
from rig.otlp import prose, span

TABLE = {"limit": 0, "aggregate": {"by": ["@user"], "measures": ["traces", "p99(@n)"]}}


@takes(50, cores=8, load_cores=2)
def test_a_burst_of_tables_that_fits_the_cpu_is_answered_by_obeying_the_hints(rig):
    """It comes within 3 s, and is as much as the nodes answer in 12 s to three clients. Each client tries for 30 s."""
    site = rig.cluster(6, apart=True)
    key, text = site.team("acme"), prose(20)
    for first in range(0, 40_000, 1000):
        numbers = range(first, first + 1000)
        site.put(
            key, [span(i // 10 + 1, i + 1, {"text": text, "n": i % 9973, "user": f"u{i % 5000}"}) for i in numbers]
        )
    site.flush()
    site.compact()

    def is_answered(n, due=0):
        sleep_until(due)
        end = now() + 30
        while now() < end:
            reply = site.at(n % 6).search(key, **TABLE)
            if reply.ok:
                assert reply.json["aggregate"]["groups"] == 5000, "a wrong answer"
                return True
            assert reply.status in (429, 503), reply
            time.sleep(reply.retry_after)
        return False

    assert all(is_answered(n) for n in range(6))
    began = now()
    assert all(side_by_side(3, lambda client: all(is_answered(client + n) for n in range(6))))
    count = round(12 * 18 / (now() - began))
    time.sleep(3)
    began = now()
    failed = side_by_side(count, lambda n: is_answered(n, began + 3 * n / count)).count(False)
    print(f"{count} tables took {now() - began:.0f} s")
    expect(not failed, f"{failed} of {count} tables were still refused after 30 s")

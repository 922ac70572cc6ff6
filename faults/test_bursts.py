"""Searches that all nodes let in, and that one or two must work on, are refused before the work or not at all."""

import random
import time

from rig import also_speed, expect, expect_in_time, missed, now, only_speed, side_by_side, sleep_until, takes
from rig.api import anew
from rig.otlp import WORDS, prose, request, span

TABLE = {"limit": 0, "aggregate": {"by": ["@user"], "measures": ["traces", "p99(@n)"]}}


@also_speed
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
        end, table = now() + 30, {**TABLE, "end": anew()}
        while now() < end:
            reply = site.at(n % 6).search(key, **table)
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
    expect_in_time(not failed, f"{failed} of {count} tables were still refused after 30 s")


def beside_a_crowd(site, key, clients, query, probe):
    """The statuses that a probe gets while clients keep searching, and some of them are refused."""
    began = now()

    def client(number):
        statuses = []
        sleep_until(began + (5 * number / clients if number else 4))
        while now() < began + 20:
            reply = site.search(key, q=query()) if number else probe()
            statuses.append(reply.status)
            time.sleep(0.25 if not number else 0 if reply.ok else 1.5)
        return statuses

    probed, *crowd = side_by_side(clients + 1, client)
    if all(status == 200 for statuses in crowd for status in statuses):
        missed("the crowd did not overload the node")
    return probed


def with_prose(rig, spans):
    site = rig.single(latency="0", fail=0)
    key, texts = site.team("acme"), [prose(400) for _ in range(1000)]
    for first in range(1, spans, 1000):
        site.put(key, [span(i, i, {"text": f"{i} {text}", "user": f"u{i}"}) for i, text in enumerate(texts, first)])
    site.flush()
    site.compact()
    return site, key


@only_speed
@takes(25, cores=2)
def test_a_crowd_of_searches_gets_no_write_refused_that_names_its_team(rig):
    site, key = with_prose(rig, 6000)

    def phrases():
        return " OR ".join('"' + " ".join(random.choices(WORDS[:16], k=7)) + '"' for _ in range(60))

    def write():
        return site.once("POST", "/v1/traces?team=acme", key, request([span(1, random.getrandbits(60), {"n": 1})]))

    statuses = beside_a_crowd(site, key, 300, phrases, write)
    expect(set(statuses) == {200}, f"the writes got {statuses}")

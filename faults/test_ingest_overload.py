"""Ingest keeps up with a load that it can take, and recovers from a backlog."""

import itertools
import math
import os
import time

from rig import also_speed, background, bug, expect, expect_in_time, now, only_speed, side_by_side, sleep_until, takes
from rig.client import raw_post
from rig.load import Fleet, flood
from rig.otlp import prose, request, span


@only_speed
@takes(90, cores=3)
def test_a_seal_does_not_wait_for_its_own_teams_merge(rig):
    """A node of two cores has one thread for upkeep. One extent is sealed alone, and one beside a merge."""
    site = rig.single(memory="4GiB", disk_cache="256MiB")
    key, traces = site.team("a"), iter(range(1, 10**6))

    def send_and_seal():
        for _, n in zip(range(30), traces):
            site.put(key, [span(n, 20 * n + i, {"text": os.urandom(20_000).hex(" ", 3)}) for i in range(20)])
        return now(), site.flush()

    for _ in range(9):
        send_and_seal()
    site.merged(100)
    _, alone = send_and_seal()
    site.merged(100)
    site.admin("POST", "/compact", {})
    time.sleep(1.5)
    began, beside = send_and_seal()
    site.merged(100)
    merge = now() - began
    expect(
        beside <= max(2.8 * alone, 0.85 * merge),
        f"a seal took {alone:.1f} s alone, and {beside:.1f} s beside a merge that ended after {merge:.1f} s",
    )


@only_speed
@takes(130, cores=9, load_cores=3)
def test_one_team_keeps_its_rate_when_its_large_merges_begin(rig):
    """At first, 110 MB/s keep each of six nodes at about 0.65 cores."""
    site = rig.cluster(6, apart=True, memory="2GiB", disk_cache="50MB", flags=["--memory-cache", "70MB"])
    fleet = Fleet(site, "--teams", 1, "--connections", 2000, "--rate", "110MB", "--seconds", 100)
    rows = [row for row in fleet.rows(130, through=10) if 10 <= row.second < 100]
    least, p99 = min(row.megabytes_a_second for row in rows), max(row.p99_ms for row in rows)
    expect(least >= 0.8 * 110 or p99 <= 5000, f"of 110 MB/s, the worst 10 s saved {least}; the worst p99 was {p99} ms")


@only_speed
@takes(120, cores=9, load_cores=3)
def test_the_backlog_of_a_freeze_ends_soon_after_it(rig):
    """Two of six nodes are frozen for 20 s, at about four fifths of the rate that all can take."""
    site = rig.cluster(6, apart=True, disk_cache="100MB")
    fleet = Fleet(site, "--teams", 60, "--connections", 1500, "--rate", "100MB", "--seconds", 90)
    sleep_until(fleet.began + 15)
    site.pause(1, 4)
    sleep_until(fleet.began + 35)
    site.resume(1, 4)
    row = next(row for row in fleet.rows(130, through=60) if row.second >= 60)
    expect(row.p99_ms <= 10_000, f"25-35 s after the nodes came back: {row}")


@only_speed
@takes(90, cores=4)
def test_overlapping_large_requests_get_no_small_ones_refused(rig):
    """Four senders of 9 MB, which are staged, must not keep the ledger's floor from rising beside 20,000 tiny spans a second."""
    site, mark = rig.cluster(fail=0), 0x7171717171717171
    key, text = site.team("acme"), prose(30000)[:100_000]
    small = request([span(mark, i) for i in range(1, 2001)])
    large = request([span(1, i, {"text": text}) for i in range(1, 91)])
    began, sent, refused = now(), 0, []

    def send_large():
        while now() < began + 80:
            if not site.post(key, large).ok:
                time.sleep(0.1)

    senders = [background(send_large) for _ in range(4)]
    while now() < began + 80:
        sleep_until(began + sent / 10)
        sent += 1
        if not site.post(key, small.replace(mark.to_bytes(8, "big"), os.urandom(8))).ok:
            refused.append(round(now() - began))
    for sender in senders:
        sender.result()
    expect(not refused, f"{len(refused)} of {sent} small requests were refused, at seconds {sorted(set(refused))}")


def starve(rig, site):
    """Has nodes that expect two cores each share one with 30 busy programs. The result floods them with writes of 260 KB."""
    mark, floods = 0x1122334455667788, itertools.count()
    sent = raw_post(
        "/v1/traces", site.team("loud"), request([span(mark, i, {"text": prose(2000)}) for i in range(1, 21)])
    )
    for n in range(30):
        site.spawn(f"busy{n}", site.lane.node_cores, ["sh", "-c", "while :; do :; done"])

    def make(n):
        return sent.replace(mark.to_bytes(8, "big"), n.to_bytes(8, "big"))

    return lambda at_once, seconds: flood(rig, site, make, at_once, seconds, first=next(floods) * 200_000)()


@only_speed
@takes(45, cores=2)
def test_starved_nodes_do_not_take_each_other_for_dead(rig):
    """None fails, and none is worse off than the others."""
    site = rig.cluster(8)

    def logged(words):
        return sum(site.log(node).count(words) for node in range(8))

    write = starve(rig, site)
    before = logged("is unreachable")
    statuses = write(200, 30)
    taken, sick = logged("is unreachable") - before, logged("is starved of CPU")
    expect(
        not taken and not sick,
        f"nodes took a peer for dead {taken} times, and themselves for sick {sick}; the flood got {statuses}",
    )


@only_speed
@bug(88)
@takes(55, cores=2)
def test_starved_nodes_save_as_much_of_a_flood_as_of_a_load_that_they_can_take(rig):
    write = starve(rig, rig.cluster(8))
    usual = write(24, 20)
    expect(usual[200] >= 50, f"even 24 connections got only {usual}")
    flooded = write(200, 20)
    expect(flooded[200] >= usual[200] / 2, f"24 connections got {usual}, and 200 got {flooded}")


@only_speed
@bug(300)
@takes(20, cores=3)
def test_a_node_that_begins_to_starve_delays_writes_no_more_than_a_dead_one(rig):
    """It runs for 10 ms of each 100, and no client talks to it. Twelve teams make 100 writes a second."""
    site = rig.cluster()
    keys, others = site.teams(12), site.at(0, 2)

    def p99(seconds):
        began = now()

        def write(n):
            sleep_until(began + n / 100)
            reply = others.post(keys[n % 12], [span(n + 1, int(began) + 1, {"text": prose(500)})])
            return reply.seconds if reply.ok else math.inf

        return sorted(side_by_side(100 * seconds, write))[99 * seconds - 1]

    p99(2)
    starved = background(p99, 4)
    while not starved.done():
        site.pause(1)
        time.sleep(0.09)
        site.resume(1)
        time.sleep(0.01)
    site.kill(1)
    p99(1)
    slow, dead = starved.result(), p99(3)
    assert slow < 2.5, f"writes waited {slow:.1f} s for a starving node"
    expect(slow <= 1.2 * dead, f"the p99 was {1000 * slow:.0f} ms, and {1000 * dead:.0f} ms with the node dead")


@also_speed
@takes(30)
def test_many_clients_can_update_one_span_with_equal_end_times(rig):
    site = rig.cluster()
    key, end, replies = site.team("acme"), now() + 12, []

    def client(_):
        while now() < end:
            replies.append(site.post(key, [span(1, 1, {"state": os.urandom(8).hex()})]))

    side_by_side(32, client)
    statuses, refused = {reply.status for reply in replies}, [reply for reply in replies if not reply.ok]
    expect(statuses - {503} == {200}, f"the writes got {statuses}")
    expect_in_time(not refused, f"{len(refused)} writes were refused: {refused[:3]}")

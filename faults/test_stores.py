"""Each of a cluster's stores is checked and watched."""

import shutil
import time
from contextlib import closing

import pytest

from rig import also_speed, expect, expect_in_time, missed, takes, wait
from rig.api import ADMIN, PATIENCE
from rig.otlp import NOW, batch, field, request, span
from rig.proxies import StoreProxy


def right_and_mistyped_lists(site):
    return [f"{site.store_url('a/traces')},{site.store_url(second)}" for second in ("b/traces", "b/trcaes")]


def fill_teams(site, count):
    keys = site.teams(count)
    for key in keys:
        site.put(key, batch(1, 10))
    return keys


@takes(50)
def test_a_founder_with_a_mistyped_store_list_hides_no_segments(rig):
    site = rig.site(disk_cache="0")
    site.bucket, typo = right_and_mistyped_lists(site)
    site.start(0, 1)
    site.start(2, bucket=typo)

    def is_refused(node):
        return site.has_exited(node) or b"URLs" in site.at(node).readiness().data

    assert wait(lambda: site.ready(0, 1, 2, seconds=0) or any(map(is_refused, range(3))), PATIENCE)
    time.sleep(8)
    if any(map(is_refused, range(3))):
        # The operator gives all the list that got in first.
        site.bucket = site.bucket if is_refused(2) else typo
        site.kill(0, 1, 2)
        site.serve(0, 1, 2)
    keys = fill_teams(site, 16)
    site.flush()
    site.stop(0, 1, 2)
    site.start(0, 1, 2)
    site.ready(0, 1, 2, seconds=60)
    lacking = sum(site.count(key, "hello", seconds=10) != 10 for key in keys)
    expect(not lacking, f"with one list for all, {lacking} of 16 teams can't read their flushed spans")


def expect_founders_to_wait_for_the_right_list(site):
    expect(not wait(lambda: any(site.ready(node, seconds=0) for node in range(3)), 8), "founders of two lists serve")
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    wait(lambda: site.ready(0, 1, 2, seconds=0) or any(map(site.has_exited, range(3))), PATIENCE)
    expect(site.ready(0, 1, 2, seconds=5), "the right list is refused")
    keys = fill_teams(site, 8)
    site.flush()
    assert [site.count(key, "hello") for key in keys] == [10] * 8


def start_alone(site, node, bucket):
    site.start(node, bucket=bucket)
    assert wait(lambda: b"waiting for the founders" in site.at(node).readiness().data, PATIENCE)
    time.sleep(4)


@takes(25)
def test_two_founders_with_a_mistyped_store_list_wait_for_the_third(rig):
    site = rig.site(disk_cache="0")
    site.bucket, typo = right_and_mistyped_lists(site)
    site.start(0, 1, bucket=typo)
    site.start(2)
    expect_founders_to_wait_for_the_right_list(site)


@takes(30)
def test_the_mistyped_store_list_of_the_first_founder_is_not_adopted(rig):
    site = rig.site(disk_cache="0")
    site.bucket, typo = right_and_mistyped_lists(site)
    start_alone(site, 2, typo)
    site.start(0, 1)
    expect_founders_to_wait_for_the_right_list(site)


@takes(30)
def test_the_store_list_of_a_founder_that_lacks_the_second_url_is_not_adopted(rig):
    site = rig.site(disk_cache="0")
    site.bucket, _ = right_and_mistyped_lists(site)
    start_alone(site, 2, site.store_url("a/traces"))
    site.start(0, 1)
    expect_founders_to_wait_for_the_right_list(site)


@takes(60)
def test_a_mistyped_store_list_in_an_upgrade_does_not_lock_out_the_right_one(rig):
    earlier, site = rig.format_2(), rig.site(disk_cache="0")
    site.bucket, typo = right_and_mistyped_lists(site)
    site.serve(0, 1, 2, binary=earlier)
    keys = fill_teams(site, 8)
    site.flush()
    site.stop(0, 1, 2)
    site.start(0, 1, 2, bucket=typo)
    if site.ready(0, 1, 2, seconds=10):
        time.sleep(10)
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    is_ready = site.ready(0, 1, 2, seconds=60)
    served = sum(site.count(key, "hello", seconds=5 * is_ready) == 10 for key in keys)
    expect(served == 8, f"with the right list, {served} of 8 teams are served")


@also_speed
@takes(20, cores=3)
def test_flush_is_refused_in_time_while_the_second_store_is_down(rig):
    site = rig.site()
    site.start_store(1)
    site.bucket = f"{site.store_url('a')},{site.store_url('b', 1)}"
    site.serve(0, 1, 2)
    keys = site.teams(8)
    site.flush()
    for key in keys:
        site.put(key, batch(1, 10))
    site.outage(True, store=1)
    reply = site.once("POST", "/v1/admin/flush", ADMIN, {}, timeout=150)
    expect(not reply.ok, f"flush got {reply}")
    expect_in_time(reply.seconds <= 6, f"flush got {reply}")


@also_speed
@takes(15)
@pytest.mark.parametrize(("part", "status"), [("/data/", 503), ("/data/", 403), ("/checkpoints/", 503)])
def test_flush_is_refused_in_time_by_a_store_that_refuses_only_some_writes(rig, part, status):
    site = rig.site(seeds=1, fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, bucket=proxy.url("/live"))
    site.put(site.team("acme"), batch(1, 10))
    proxy.rule = lambda method, target: (status, b"") if method == "PUT" and part in target else None
    reply = site.once("POST", "/v1/admin/flush", ADMIN, {}, timeout=150)
    assert not reply.ok
    expect_in_time(reply.seconds <= 6, f"flush got {reply}")
    proxy.rule = lambda *_: None
    site.flush()


@takes(35)
def test_nodes_notice_that_the_second_bucket_was_emptied(rig):
    site = rig.site()
    site.bucket = f"{site.store_url('a')},{site.store_url('b')}"
    site.serve(0, 1, 2)
    key = site.team("acme")
    site.put(key, batch(1, 10))
    site.flush()
    time.sleep(6)
    site.empty_bucket("b")
    time.sleep(15)
    ready, write = [site.at(node).readiness().status for node in range(3)], site.post(key, batch(100, 10))
    expect(200 not in ready and not write.ok, f"15 s later /readyz gives {ready}, and a write gets {write}")


@takes(20)
def test_a_cluster_without_its_bucket_refuses_to_delete_a_team(rig):
    site = rig.single()
    site.put(site.team("acme"), batch(1, 10))
    time.sleep(6)
    site.empty_bucket()
    if not wait(lambda: b"bucket" in site.readiness().data, 60):
        missed("the node did not notice")
    reply = site.once("DELETE", "/v1/admin/teams/acme", ADMIN)
    expect(not reply.ok, f"the deletion got {reply}")


@takes(30)
def test_late_log_records_are_saved_in_an_outage_as_spans_are(rig):
    """The caches are empty, and records of new traces start among the team's saved spans."""
    site = rig.cluster(flags=["--seal-after", "600s"])
    key, at = site.team("acme"), NOW + 50
    site.put(key, batch(1, 2000))
    site.flush()
    site.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(site.folder(node) / "cache", ignore_errors=True)
    site.serve(0, 1, 2)
    for node in range(3):
        site.at(node).put(key, [span(10**9 + node, 1, start=at)])
    site.outage(True)
    if not site.at(0).post(key, [span(10**10, 1, start=at)]).ok:
        missed("a span needed the bucket too")
    record = field(2, b"\x09" + at.to_bytes(8, "little") + field(9, (10**11).to_bytes(16, "big")))
    reply = site.at(0).once("POST", "/v1/logs", key, request([record]))
    expect(reply.ok, f"the record got {reply}")

"""A backup that succeeds restores whole, with all that its report claims. One that fails changes nothing."""

import itertools
import re
import shutil
from contextlib import closing

import pytest

from rig import expect, now, takes, wait
from rig.api import PATIENCE
from rig.otlp import batch, random_ids, span
from rig.proxies import HOLD, StoreProxy
from test_backups import decay, with_segments


def teams_in(site, bucket):
    checked = site.cli("restore", "--store-url", site.store_url(bucket))
    expect(b"not whole" not in checked.stderr, "the backup is damaged")
    return int(re.search(rb"holds (\d+) teams", checked.stdout)[1])


@takes(30)
def test_a_damaged_copy_is_replaced_though_the_store_refuses_to_complete_an_upload(rig):
    site = rig.single(latency="0", fail=0)
    site.put(site.team("acme"), [span(n, n, {"text": random_ids(1_000_000)}) for n in range(1, 9)])
    site.flush()
    site.kill(0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    backup = ["backup", "--store-url", site.bucket, "--to", proxy.url("/copy")]
    site.must(*backup)
    decay(site.largest_object("copy")[1])
    completions = itertools.count()

    def refuse_first(method, target):
        return (503, b"") if method == "POST" and "uploadId=" in target and next(completions) == 0 else None

    proxy.rule = refuse_first
    assert site.cli(*backup).returncode == 0 and next(completions) > 0
    assert teams_in(site, "copy") == 1


@takes(30)
@pytest.mark.parametrize("other", ["left behind", "ahead"])
def test_a_copy_of_the_flushed_bucket_is_refused_as_the_source(rig, other):
    site = rig.single(latency="0", fail=0)
    key = site.team("acme")
    site.put(key, batch(1, 10))
    site.flush()
    site.stop(0)
    site.kill("store0")
    shutil.copytree(site.store_folder() / "live", site.store_folder() / "other")
    site.start_store()
    if other == "ahead":
        shutil.copytree(site.folder(0), site.folder(1))
        site.serve(0, bucket=site.store_url("other"), flags=["--data-dir", site.folder(1)])
        for first in range(100, 200, 10):
            site.put(key, batch(first, 10))
            site.flush()
        site.kill(0)
    site.serve(0)
    site.put(key, batch(11, 10))
    done = site.cli("backup", "--store-url", site.store_url("other"), "--to", site.store_url("copy"), node=0)
    expect(done.returncode == 1 and b"a copy of it" in done.stderr, f"it exited with {done.returncode}")
    assert b"has all" in site.must("backup", "--store-url", site.bucket, "--to", site.store_url("copy"), node=0)


@takes(30)
def test_a_run_that_is_killed_leaves_all_of_the_earlier_backup_or_all_of_the_new(rig):
    """Each run is killed once one more of its records has landed than the last's."""
    site = rig.single(flags=["--ledger-groups", 4], latency="0", fail=0)
    site.teams(16)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    backup = ["backup", "--store-url", site.bucket, "--to", proxy.url("/copy")]
    site.must(*backup, node=0)
    for team in range(16):
        site.admin("DELETE", f"/teams/t{team}")
    site.flush()
    held = []
    while 0 not in held:
        assert len(held) < 40, "no run finishes"
        puts = itertools.count()

        def hold_rest(method, target, puts=puts):
            return HOLD if method == "PUT" and "/probes/" not in target and next(puts) >= len(held) else None

        proxy.rule, proxy.held = hold_rest, []
        site.spawn("backup", site.lane.load_cores, [site.binary, *backup])
        assert wait(lambda: proxy.held or site.has_exited("backup"), PATIENCE)
        site.kill("backup")
        held.append(teams_in(site, "copy"))
    expect(set(held) == {16, 0}, f"the backup held {held} teams")
    proxy.rule = lambda *_: None
    site.must(*backup)
    expect(len(site.objects("copy", "/checkpoints/")) == 4, "the killed runs' checkpoints stay")


@takes(30)
def test_a_run_mends_decay_anywhere_in_a_large_backup(rig):
    site = rig.single(flags=["--segment-max-spans", 1], latency="0", fail=0)
    with_segments(site, 1100)
    site.kill(0)
    backup = ["backup", "--store-url", site.bucket, "--to", site.store_url("copy")]
    site.must(*backup)
    for path in site.objects("copy", "data/").values():
        decay(path)
    assert site.cli(*backup).returncode == 0
    assert teams_in(site, "copy") == 1


@takes(60)
def test_a_run_outlasts_a_short_outage_of_its_destination(rig):
    site = rig.single(flags=["--segment-max-spans", 1], latency="0", fail=0)
    with_segments(site, 3)
    proxy, ends = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port()))), []

    def fail_for_a_while(_, target):
        if not ends and "/data/" in target.partition("?")[0]:
            ends.append(now() + 40)
        return (503, b"") if ends and now() < ends[0] else None

    backup = ["backup", "--store-url", site.bucket, "--to", proxy.url("/copy")]
    site.must(*backup)
    proxy.rule = fail_for_a_while
    done = site.cli(*backup)
    assert ends
    expect(done.returncode == 0, f"it exited with {done.returncode}")
    assert teams_in(site, "copy") == 1

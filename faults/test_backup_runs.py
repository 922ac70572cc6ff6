"""A backup that succeeds restores whole, with all that its report claims. One that fails changes nothing."""

import itertools
import re
import shutil
import threading
import time
from contextlib import closing

import pytest

from rig import background, expect, now, takes, wait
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


class Stall:
    """Keeps the first request that passes a test waiting, until `go_on` is set."""

    def __init__(self, proxy, test):
        self.reached, self.go_on = threading.Event(), threading.Event()

        def rule(method, target):
            if test(method, target) and not self.reached.is_set():
                self.reached.set()
                self.go_on.wait(PATIENCE)

        proxy.rule = rule


def is_commit(method, target):
    return method == "PUT" and "/checkpoints/" in target


def with_two_generations(rig):
    """The backups `monday` and `tuesday` share no object. Also returns a proxy, and a command that copies one through it."""
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    key = site.team("acme")
    for first, day in (1, "monday"), (100, "tuesday"):
        site.put(key, batch(first, 10))
        assert site.compact()
        site.must("backup", "--store-url", site.bucket, "--to", site.store_url(day), node=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))

    def copying(day):
        return ["backup", "--store-url", site.store_url(day), "--to", proxy.url("/copy")]

    site.must(*copying("monday"))
    return site, proxy, copying


def test_a_late_deletion_takes_no_object_of_a_newer_source(rig):
    site, proxy, copying = with_two_generations(rig)
    proxy.rule = lambda *request: HOLD if is_commit(*request) else None
    site.spawn("backup", site.lane.load_cores, [site.binary, *copying("tuesday")])
    assert wait(lambda: proxy.held, PATIENCE)
    site.kill("backup")
    proxy.rule = lambda *_: None
    site.must(*copying("monday"))
    missing = site.objects("tuesday", "data/").keys() - site.objects("copy", "data/").keys()
    expect(not missing, f"a run from the older source deleted {missing}")
    site.must(*copying("tuesday"))
    assert site.objects("tuesday", "data/").keys() == site.objects("copy", "data/").keys()


def test_runs_from_two_sources_that_overlap_leave_the_backup_whole(rig):
    """The older one begins while the newer one stores its checkpoint, and would finish second."""
    site, proxy, copying = with_two_generations(rig)
    runs = []
    for day in "tuesday", "monday":
        stall = Stall(proxy, is_commit)
        runs.append((stall, run := background(site.cli, *copying(day))))
        assert wait(lambda stall=stall, run=run: stall.reached.is_set() or run.done(), PATIENCE, 0.02)
    for stall, run in runs:
        stall.go_on.set()
        run.result()
    assert teams_in(site, "copy") == 1


def test_a_run_that_loses_to_a_restore_at_its_last_step_changes_nothing(rig):
    site, proxy, copying = with_two_generations(rig)
    site.admin("DELETE", "/teams/acme")
    site.flush()
    stall = Stall(proxy, lambda method, target: method == "PUT" and target.endswith("-finished"))
    run = background(site.cli, *copying("live"))
    assert stall.reached.wait(PATIENCE)
    proxy.rule = lambda *_: None if stall.go_on.is_set() else (503, b"")
    site.must("restore", "--store-url", site.store_url("copy"), "--yes")
    stall.go_on.set()
    assert run.result().returncode == 1
    site.must("restore", "--store-url", site.store_url("copy"), "--undo")
    expect(teams_in(site, "copy") == 1, "the run that failed has replaced the backup")


def test_damage_that_a_killed_run_saw_is_not_forgotten(rig):
    site, proxy, copying = with_two_generations(rig)
    decay(site.largest_object("copy")[1])
    proxy.rule = lambda method, target: HOLD if method == "PUT" and "/data/" in target else None
    site.spawn("backup", site.lane.load_cores, [site.binary, *copying("monday"), "--recheck", "all"])
    assert wait(lambda: proxy.held, PATIENCE)
    site.kill("backup")
    proxy.rule = lambda *_: None
    site.must(*copying("monday"), "--recheck", 0)
    assert teams_in(site, "copy") == 1


@takes(25)
def test_no_object_reaches_a_backup_before_its_epoch(rig):
    """A cluster that is restored from it would take a killed run's objects for those of its own jobs to come, and erase none."""
    site, proxy, copying = with_two_generations(rig)
    site.kill(0)
    shutil.rmtree(site.folder(0) / "ledger")
    site.start(0)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)
    site.put(site.team("later"), batch(1, 10))
    puts = []
    proxy.rule = lambda method, target: puts.extend(re.findall("/(epochs|data)/", target) * (method == "PUT"))
    site.must(*copying("live"), node=0)
    assert "data" in puts
    expect(puts[0] == "epochs", f"it stored {puts}")

"""`restore` and `flush` name what is damaged or about to be erased."""

import os
import re
import shutil
import time

from rig import expect, takes, wait
from rig.api import ADMIN
from rig.otlp import SECOND, batch, span
from test_backups import decay


@takes(25)
def test_an_older_checkpoint_does_not_pass_for_a_corrupt_one(rig):
    """The older one is there again, as after a put that lands late."""
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    key = site.team("acme")
    site.put(key, batch(1, 10))
    site.flush()
    site.pause(0)
    time.sleep(1)
    older = max(site.objects(containing="/checkpoints/").values())
    shutil.copy(older, site.dir / "older")
    site.resume(0)
    site.put(key, batch(11, 10))
    site.flush()
    site.kill(0, "store0")
    decay(max(site.objects(containing="/checkpoints/").values()))
    shutil.copy(site.dir / "older", older)
    site.start_store()
    restore = ["restore", "--store-url", site.bucket, "--yes"]
    done = site.cli(*restore)
    expect(done.returncode and b"group 0 is corrupt" in done.stderr, f"it exited with {done.returncode}")
    backup = ["backup", "--store-url", site.bucket, "--to", site.store_url("copy")]
    for command in backup, restore:
        expect(b"group 0 is corrupt" in site.must(*command, "--without-damaged"), f"{command[0]} does not name it")


@takes(15)
def test_a_checkpoint_that_arrived_damaged_as_its_leader_died_needs_no_option(rig):
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    site.put(site.team("acme"), batch(1, 10))
    site.flush()
    site.kill(0, "store0")
    whole = max(site.objects(containing="/checkpoints/").values())
    damaged = whole.with_name(re.sub(r"\d{20}", lambda number: f"{int(number[0]) + 1:020}", whole.name))
    shutil.copy(whole, damaged)
    decay(damaged)
    site.start_store()
    done = site.cli("restore", "--store-url", site.bucket, "--yes")
    assert not done.returncode or b"group 0 is corrupt" in done.stderr, done
    expect(not done.returncode, "it was refused")


def test_a_segment_that_is_known_to_be_corrupt_is_read_again(rig):
    site = rig.single(disk_cache="0", latency="0", fail=0)
    key = site.team("acme")
    site.put(key, batch(1, 5000))
    site.flush()
    site.stop(0)
    site.must("restore", "--store-url", site.bucket, "--share", "1/1")
    for path in site.objects(containing="data/").values():
        # All but the last page, which is what `--quick` reads.
        stored = path.read_bytes()
        last = (len(stored) - 1) // 8196 * 8196
        path.write_bytes(bytes(last) + stored[last:])
    site.serve(0)

    def is_known():
        site.trace(key, 1, seconds=0)
        return b"missing or corrupt" in site.once("POST", "/v1/admin/flush", ADMIN).data

    assert wait(is_known, 60)
    site.kill(0)
    for options in [], ["--quick"]:
        done = site.cli("restore", "--store-url", site.bucket, *options)
        expect(b"missing or corrupt" in done.stderr, f"a restore with {options} takes it for whole")


def test_a_flush_fails_for_a_segment_that_is_cut_short(rig):
    site = rig.single(latency="0", fail=0)
    site.put(site.team("acme"), batch(1, 500))
    site.flush()
    site.kill("store0")
    _, segment = site.largest_object()
    os.truncate(segment, segment.stat().st_size // 2)
    site.start_store()
    reply = site.ask("POST", "/v1/admin/flush", ADMIN, seconds=10)
    expect(b"missing or corrupt" in reply.data, f"the flush gets {reply}")


@takes(30)
def test_a_restore_names_spans_that_it_would_expire_and_can_keep_them(rig):
    site = rig.single(latency="0", fail=0)
    key, copy = site.team("acme"), site.store_url("copy")
    site.retain("acme", 3600)
    expires = time.time_ns() + 20 * SECOND
    site.put(key, [span(1, 1, start=expires - 3600 * SECOND)])
    site.flush()
    site.kill(0)
    assert time.time_ns() < expires
    site.must("backup", "--store-url", site.bucket, "--to", copy)
    time.sleep(max(0, (expires - time.time_ns()) / SECOND + 2))
    report = site.cli("restore", "--store-url", copy).stdout
    expect(b"past their retention" in report and b"acme" in report, "the report does not name the team")
    site.must("restore", "--store-url", copy, "--yes", "--without-retention")
    site.serve(1, bucket=copy, seeds=[1])
    expect(site.at(1).count(key) == 1, "the span has expired")

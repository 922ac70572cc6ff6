"""A list of store URLs that mixes a copy with the original costs the original cluster nothing."""

import shutil

from rig import expect, takes, wait
from rig.api import PATIENCE
from rig.otlp import batch


@takes(60)
def test_a_copy_of_the_first_bucket_does_not_share_the_second(rig):
    site = rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1])
    site.bucket, mixed = (f"{site.store_url(first)},{site.store_url('second')}" for first in ("first", "copy"))
    site.serve(0)
    keys = site.teams(24)
    site.flush()
    site.stop(0)
    shutil.copytree(site.store_folder() / "first", site.store_folder() / "copy")

    def is_refused(cause, *options):
        done = site.cli("restore", "--store-url", mixed, "--yes", *options)
        return done.returncode != 0 and cause in done.stderr

    # So far this is a move of the first bucket.
    site.must("restore", "--store-url", mixed, "--yes")
    site.start(0)
    wait(lambda: site.has_exited(0) or site.ready(0, seconds=0), PATIENCE)
    expect(site.has_exited(0), "the original cluster starts on a bucket that a restored one has taken")
    site.kill(0)
    site.must("restore", "--store-url", mixed, "--undo")

    site.serve(0)
    expect(is_refused(b"is running"), "a restore takes a bucket from a running cluster")

    for key in keys:
        site.put(key, batch(1, 10))
    site.flush()
    site.stop(0)
    expect(is_refused(b"lacks a checkpoint"), "a restore takes a bucket with segments that its copy has not heard of")
    expect(is_refused(b"lacks a checkpoint", "--without-damaged"), "--without-damaged passes a mixed list")
    site.must("restore", "--store-url", mixed, "--yes", "--unshared")


@takes(45)
def test_an_undo_leaves_the_second_bucket_the_mark_that_it_had(rig):
    site = rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1])
    site.bucket = f"{site.store_url('first')},{site.store_url('second')}"
    site.serve(0)
    site.stop(0)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(1, seeds=[1])
    site.at(1).team("acme")
    site.at(1).flush()
    site.stop(1)
    mark = site.store_folder() / "second/named%2Flast-epoch"
    before = mark.read_bytes()
    for step in "--yes", "--undo":
        site.must("restore", "--store-url", site.bucket, step)
    expect(mark.exists() and mark.read_bytes() == before, "the mark of the first restore is gone")

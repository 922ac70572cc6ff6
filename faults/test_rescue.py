"""The documented ways to get spans out of a cluster, or back into one."""

import time

from rig import expect, takes, wait
from rig.manual import paste
from rig.otlp import DAY, NOW, SECOND, attribute, batch, field, prose, span


@takes(40)
def test_recent_spans_can_be_exported_once_the_bucket_is_emptied(rig):
    """Reading a whole trace would ask the old segments too, and no node has them cached."""
    site = rig.site(disk_cache="0", flags=["--seal-after", "10min"])
    site.serve(0, 1, 2)
    key = site.team("acme")
    for first in (1, 1001, 2001):
        site.put(key, [span(i, i, {"text": prose(20)}, start=NOW - DAY + i) for i in range(first, first + 300)])
        site.flush()
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"))
    for node in range(3):
        site.stop(node)
        site.serve(node)
    site.put(key, batch(10000, 50, "recent"))
    site.empty_bucket()
    time.sleep(5)
    site.must("restore", "--store-url", site.store_url("backup"), "--yes")
    site.serve(3, seeds=[3], bucket=site.store_url("backup"))
    code = paste(site, "recovery.md", "Moving unsealed spans", OLD=site.urls(0), NEW=site.urls(3), KEY=key)
    got = site.at(3).count(key)
    expect((code, got) == (0, 950), f"it exited with {code}, and {got} are there of 900 flushed and 50 unsealed spans")


@takes(25)
def test_the_rescue_after_a_restore_moves_spans_that_started_long_before(rig):
    """Going by start time would leave out a task of three hours that was acknowledged just now."""
    site = rig.single(flags=["--seal-after", "10min"])
    key = site.team("acme")
    site.flush()
    site.put(key, batch(1, 10))
    site.put(key, [span(99, 99, {"text": "long task"}, start=NOW - 3 * 3600 * SECOND, end=NOW)])
    site.kill(0)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(1, seeds=[1])
    site.start(0)
    assert wait(lambda: site.once("GET", "/healthz").ok, 120)
    had = 11
    assert paste(site, "recovery.md", "Moving unsealed spans", OLD=site.urls(0), NEW=site.urls(1), KEY=key) == 0
    got = site.at(1).count(key)
    expect(got == had, f"every command succeeded, and {got} of the {had} spans of the last minute were moved")


@takes(30)
def test_the_recipe_for_restoring_one_team_works_as_written(rig):
    """Pasted into a shell, it must wait until the scratch node listens."""
    site = rig.single()
    key, new = site.team("acme"), site.team("new")
    site.put(key, batch(1, 100))
    site.flush()
    time.sleep(6)
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"))
    ours = {
        "BACKUP": site.store_url("backup"),
        "SCRATCH": site.store_url("scratch"),
        "LIVE": site.urls(0),
        "KEY": new,
        "5318": site.port(5),
        "5320": f"{site.peer_port(5)} --memory-limit 1GiB --disk-cache 0",
    }
    code = paste(site, "backups.md", "Restoring one team", **ours)
    got = site.count(new)
    expect(got == 100, f"the recipe exited with {code}, and brought back {got} of 100 spans")


def test_importing_an_export_leaves_live_spans_their_unknown_fields(rig):
    site = rig.single(latency="0", fail=0)
    key, later = site.team("acme"), b"a field of a later OTLP"
    site.put(key, [span(1, 1, attribute("a", "b") + field(99, later))])
    site.flush()
    assert later in site.trace(key, 1).data
    site.must("import", "-", "--key", key, node=0, stdin=site.must("export", "", "--key", key, node=0))
    expect(later in site.trace(key, 1).data, "the live span must keep its field")

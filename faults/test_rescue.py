"""The documented ways to get spans out of a cluster, or back into one."""

import re
import subprocess
import time
from pathlib import Path

from rig import bug, expect, takes
from rig.otlp import DAY, NOW, SECOND, attribute, batch, field, prose, span


@bug(56)
@takes(40)
def test_recent_spans_can_be_exported_once_the_bucket_is_emptied(rig):
    """`export` reads each trace whole, which asks the old segments too. No node has them cached."""
    site = rig.site(disk_cache="0", flags=["--seal-after", "10min"])
    site.serve(0, 1, 2)
    key = site.team("acme")
    for first in (1, 1001, 2001):
        site.put(key, [span(i, i, {"text": prose(20)}, start=NOW - DAY + i) for i in range(first, first + 300)])
        site.flush()
    for node in range(3):
        site.stop(node)
        site.serve(node)
    site.put(key, batch(10000, 50, "recent"))
    site.empty_bucket()
    time.sleep(5)
    got = site.cli("export", "", "--since", "1h", "--key", key, "--retry-for", "20s", node=0).stdout.count(b"\n")
    expect(got == 50, f"export wrote {got} of the 50 traces that only the nodes hold")


@bug(56, strict=True)
@takes(25)
def test_the_rescue_after_a_restore_moves_spans_that_started_long_before(rig):
    """`--since` goes by start time, so it leaves out a task of three hours that was acknowledged just now."""
    site = rig.single(flags=["--seal-after", "10min"])
    key = site.team("acme")
    site.flush()
    site.put(key, batch(1, 10))
    site.put(key, [span(99, 99, {"text": "long task"}, start=NOW - 3 * 3600 * SECOND, end=NOW)])
    site.kill(0)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(1, seeds=[1])
    site.start(0)
    had = site.count(key)
    site.must("import", "-", "--key", key, node=1, stdin=site.must("export", "", "--since", "1h", "--key", key, node=0))
    got = site.at(1).count(key)
    expect(got == had, f"every command succeeded, and {got} of the {had} spans of the last minute were moved")


@bug(57)
@takes(30)
def test_the_recipe_for_restoring_one_team_works_as_written(rig):
    """Pasted into a shell, its `key create` runs before the scratch node listens."""
    site = rig.single()
    key, new = site.team("acme"), site.team("new")
    site.put(key, batch(1, 100))
    site.flush()
    time.sleep(6)
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"))
    manual = (Path(__file__).parent.parent / "docs/deployment.md").read_text()
    recipe = manual.split("### Restoring one team")[1].split("```sh")[1].split("```")[0]
    ours = {
        "BACKUP": site.store_url("backup"),
        "SCRATCH": site.store_url("scratch"),
        "LIVE": site.urls(0),
        "KEY": new,
        "5318": site.port(5),
        "5320": f"{site.peer_port(5)} --memory-limit 1GiB --disk-cache 0",
    }
    recipe = re.sub(rf"\b({'|'.join(ours)})\b", lambda word: str(ours[word[0]]), recipe)
    (site.dir / "tidewrack").symlink_to(site.binary)
    script = f"PATH=$PWD:$PATH; trap 'kill -9 $!; wait' EXIT\n{recipe}"
    code = subprocess.run(["bash", "-c", script], cwd=site.dir, env=site.env, check=False).returncode
    got = site.count(new)
    expect(got == 100, f"the recipe exited with {code}, and brought back {got} of 100 spans")


@bug(57, strict=True)
def test_importing_an_export_leaves_live_spans_their_unknown_fields(rig):
    site = rig.single(latency="0", fail=0)
    key, later = site.team("acme"), b"a field of a later OTLP"
    site.put(key, [span(1, 1, attribute("a", "b") + field(99, later))])
    site.flush()
    assert later in site.trace(key, 1).data
    site.must("import", "-", "--key", key, node=0, stdin=site.must("export", "", "--key", key, node=0))
    expect(later in site.trace(key, 1).data, "the live span must keep its field")

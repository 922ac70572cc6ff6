"""The documented ways to get spans out of a cluster, or back into one."""

import re
import shutil
import time
from contextlib import closing
from random import Random

from rig import bug, expect, takes, wait
from rig.manual import paste
from rig.otlp import DAY, NOW, SECOND, attribute, batch, field, prose, request, span
from rig.proxies import StoreProxy
from test_lost_and_found import texts, version

BACKLOG = range(1, 10001)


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


@takes(20)
def test_a_backlog_without_a_bucket_is_exported_whole_a_few_extents_at_a_time(rig):
    """In order of start, each page would need every tail, and a large backlog's don't fit in memory."""
    site = rig.site(seeds=1, latency="0", fail=0)
    with closing(StoreProxy(site.spare_port, site.store_port())) as proxy:
        site.serve(0, bucket=proxy.url("/live"))
        key = site.team("acme")
        site.flush()
        site.outage(True)
        send_a_backlog(site, key)
        # A checkpoint that landed before the node had looked would make the bucket its own again, and nothing would be lost.
        proxy.rule = lambda method, _: (503, b"") if method in ("PUT", "POST") else None
        site.empty_bucket()
        site.outage(False)
        assert wait(lambda: b"empt" in site.readiness().data, 60)
        export_the_backlog(site, key)


@takes(25)
def test_so_is_a_backlog_whose_bucket_answers_and_refuses_segments(rig):
    site, refused = rig.site(seeds=1, latency="0", fail=0), []

    def refuse_segments(method, target):
        if method in ("PUT", "POST") and "/data/" in target:
            refused.append(target)
            return 403, b""

    with closing(StoreProxy(site.spare_port, site.store_port())) as proxy:
        site.serve(0, bucket=proxy.url("/live"))
        key, proxy.rule = site.team("acme"), refuse_segments
        send_a_backlog(site, key)
        assert wait(lambda: len(refused) > 20, 120)
        export_the_backlog(site, key)


def send_a_backlog(site, key):
    random = Random(1)
    for first in BACKLOG[::250]:
        starts = {n: NOW - n * 7919 % 10007 for n in range(first, first + 250)}
        site.put(key, [span(n, n, {"text": random.randbytes(6000).hex(" ", 40)}, start=starts[n]) for n in starts])
    site.put(key, [span(1, 1, {"text": "updated"}, start=NOW - 7919)])


def export_the_backlog(site, key):
    exported = site.must("export", "--unsealed", "--key", key, node=0)
    ids = [int(digits, 16) for digits in re.findall(rb'"spanId":"(\w+)"', exported)]
    expect(sorted(ids) == list(BACKLOG) and b'"updated"' in exported, f"{len(ids)} spans were exported")
    expect(max(ids[:500]) < 9000, "the first spans came from all extents")


def restore_one_team(site, key):
    ours = {
        "BACKUP": site.store_url("backup"),
        "SCRATCH": site.store_url("scratch"),
        "LIVE": site.urls(0),
        "KEY": key,
        "5318": site.port(5),
        "5320": f"{site.peer_port(5)} --memory-limit 1GiB --disk-cache 0",
    }
    return paste(site, "backups.md", "Restoring one team", **ours)


@takes(30)
def test_the_recipe_for_restoring_one_team_works_as_written(rig):
    """Pasted into a shell, it must wait until the scratch node listens."""
    site = rig.single()
    key, new = site.team("acme"), site.team("new")
    site.put(key, batch(1, 100))
    site.flush()
    time.sleep(6)
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"))
    code = restore_one_team(site, new)
    got = site.count(new)
    expect(got == 100, f"the recipe exited with {code}, and brought back {got} of 100 spans")


def judge(api, key, verdicts):
    notes = [{"trace_id": f"{trace:032x}", "name": "verdict", "value": value} for trace, value in verdicts.items()]
    assert api.ask("POST", "/v1/annotations", key, {"annotations": notes}).ok


def verdicts(api, key):
    return {int(it["trace_id"], 16): it["value"] for it in api.ask("GET", "/v1/annotations", key).json["annotations"]}


@takes(30)
def test_restoring_one_team_brings_back_what_expired_and_undoes_nothing_newer(rig):
    site = rig.single()
    key = site.team("acme")
    site.put(key, batch(1, 3000, "draft"))
    judge(site, key, dict.fromkeys(range(1, 3001), "fine"))
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"), node=0)
    site.retain("acme", 1)
    assert wait(lambda: not verdicts(site, key), 30)
    site.retain("acme", None)
    changed = {trace: "injected" if trace % 2 else None for trace in range(500, 2600)}
    site.put(key, batch(500, 2000, "corrected"))
    judge(site, key, changed)
    site.flush()
    assert site.compact()
    site.put(key, batch(2500, 100, "corrected"))
    judge(site, key, {3000: None})
    assert restore_one_team(site, key) == 0
    got = site.count(key, "draft"), site.count(key, "corrected")
    expect(got == (900, 2100), f"{got} spans are old and corrected")
    wanted = dict.fromkeys(range(1, 3000), "fine") | changed
    expect(verdicts(site, key) == {trace: value for trace, value in wanted.items() if value}, "verdicts are wrong")


@takes(30)
def test_the_rescue_moves_annotations_and_removals_and_undoes_nothing_newer(rig):
    site = rig.single(flags=["--seal-after", "10min"])
    key, new = site.team("acme"), site.at(1)
    site.put(key, batch(1, 4, "sealed"))
    judge(site, key, dict.fromkeys((1, 2, 3, 4), "sealed"))
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"), node=0)
    site.put(key, batch(2, 3, "rescued"))
    judge(site, key, {2: "rescued", 3: None, 4: None, 5: "rescued"})
    site.must("restore", "--store-url", site.store_url("backup"), "--yes")
    site.serve(1, seeds=[1], bucket=site.store_url("backup"))
    new.put(key, batch(4, 1, "newest"))
    judge(new, key, {4: "newest", 5: None})
    assert paste(site, "recovery.md", "Moving unsealed spans", OLD=site.urls(0), NEW=site.urls(1), KEY=key) == 0
    expect(verdicts(new, key) == {1: "sealed", 2: "rescued", 4: "newest"}, f"{verdicts(new, key)} stand")
    got = [new.count(key, word) for word in ("sealed", "rescued", "newest")]
    expect(got == [1, 2, 1], f"{got} spans are sealed, rescued and newest")


def restored_beside(rig):
    """Node 1 has a backup of node 0 with one span. Returns both, the key, and the recipe."""
    site = rig.single(flags=["--seal-after", "10min"])
    key = site.team("acme")
    site.put(key, [version(1, "sealed")])
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"), node=0)
    site.must("restore", "--store-url", site.store_url("backup"), "--yes")
    site.serve(1, seeds=[1], bucket=site.store_url("backup"))

    def rescue():
        for earlier in site.dir.rglob("unsealed*.json"):
            earlier.unlink()
        assert paste(site, "recovery.md", "Moving unsealed spans", OLD=site.urls(0), NEW=site.urls(1), KEY=key) == 0

    return site.at(0), site.at(1), key, rescue


@takes(30)
def test_a_repeated_rescue_replaces_what_it_had_moved_and_nothing_else(rig):
    old, new, key, rescue = restored_beside(rig)
    old.put(key, [version(number, "draft") for number in (2, 3, 4)])
    judge(old, key, dict.fromkeys((1, 2, 3, 4, 5), "draft"))
    rescue()
    new.put(key, [version(3, "newest"), version(4, "draft")])
    judge(new, key, {3: "newest", 4: None, 5: "draft"})
    for text in "better", "final":
        old.put(key, [version(number, text) for number in (2, 3, 4)])
        judge(old, key, {1: text, 2: None, 3: text, 4: text, 5: text})
        rescue()
        got = texts(new, key), verdicts(new, key)
        expect(got == (["sealed", text, "newest", "draft"], {1: text, 3: "newest", 5: "draft"}), f"{got} stand")
        new.flush()
    late = {"annotations": [{"trace_id": f"{1:032x}", "name": "verdict", "value": "draft"}]}
    for revision, status in ("keep-since-restore 0", 412), ("keep-since-restore", 200):
        reply = new.once("POST", "/v1/annotations", key, late, headers={"Tidewrack-Revision": revision})
        expect((reply.status, verdicts(new, key)[1]) == (status, "final"), f"a late try got {reply}")


@bug(461, strict=True)
@takes(20)
def test_a_rescue_keeps_what_clients_sent_before_a_loss_on_the_restored_cluster(rig):
    site = rig.single(latency="0", fail=0)
    key, copy = site.team("acme"), site.store_url("backup")
    site.must("backup", "--store-url", site.bucket, "--to", copy, node=0)
    site.must("restore", "--store-url", copy, "--yes")
    site.kill(0)
    site.wipe(0)
    site.serve(0, bucket=copy)
    site.put(key, [version(1, "newest")])

    def rescue():
        site.must("import", "-", "--keep", "since-restore", "--key", key, node=0, stdin=request([version(1, "draft")]))
        return texts(site, key)

    assert rescue() == ["newest"]
    site.flush()
    site.kill(0)
    shutil.rmtree(site.folder(0) / "ledger")
    site.start(0, bucket=copy)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)
    assert texts(site, key) == ["newest"]
    expect(rescue() == ["newest"], "the rescue has replaced the client's version")


@takes(25)
def test_the_rescue_keeps_a_newer_write_that_equals_the_restored_copy(rig):
    old, new, key, rescue = restored_beside(rig)
    old.put(key, [version(1, "mistake")])
    new.flush()
    time.sleep(2)
    new.put(key, [version(1, "sealed")])
    rescue()
    expect(texts(new, key) == ["sealed"], f"{texts(new, key)} stands")


def test_unsealed_spans_are_exported_from_a_release_without_annotations(rig):
    site = rig.single(flags=["--seal-after", "10min"])
    key = site.team("acme")
    site.put(key, [version(1, "unsealed")])
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.port(0))))
    proxy.rule = lambda _, target: (404, b"") if "annotations" in target else None
    done = site.cli("export", "--unsealed", "--url", proxy.url(), "--key", key)
    expect(done.returncode == 0 and b"unsealed" in done.stdout, done)


def test_an_import_that_keeps_saves_the_last_of_its_own_copies(rig):
    """They are too far apart for one request."""
    site = rig.single(latency="0", fail=0)
    key = site.team("acme")
    site.put(key, [version(number, "own") for number in range(1, 12001, 100)])
    for text in "first", "second":
        (site.dir / text).write_bytes(request([version(number, text) for number in range(1, 12001)]))
    site.must("import", site.dir / "first", site.dir / "second", "--keep", "all", "--key", key, node=0)
    got = [site.count(key, text) for text in ("own", "first", "second")]
    expect(got == [120, 0, 11880], f"{got} spans are the team's own, the first and the second")


def test_importing_an_export_leaves_live_spans_their_unknown_fields(rig):
    site = rig.single(latency="0", fail=0)
    key, later = site.team("acme"), b"a field of a later OTLP"
    site.put(key, [span(1, 1, attribute("a", "b") + field(99, later))])
    site.flush()
    assert later in site.trace(key, 1).data
    site.must("import", "-", "--key", key, node=0, stdin=site.must("export", "", "--key", key, node=0))
    expect(later in site.trace(key, 1).data, "the live span must keep its field")

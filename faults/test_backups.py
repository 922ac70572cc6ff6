"""`backup` and `restore`."""

import itertools
import os
import re
import threading
import time
from contextlib import closing

import pytest

from rig import expect, missed, now, side_by_side, takes, wait
from rig.files import flip_bit, holding
from rig.otlp import batch
from rig.proxies import HOLD, Link, StoreProxy


def decay(path):
    """Flips a bit as a disk does, which leaves the object's date and ETag as they were."""
    before = path.stat()
    flip_bit(path, before.st_size // 2)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def with_segments(site, count):
    """Gives a site with `--segment-max-spans 1` a team with so many segments, and waits until no merge is due."""
    key = site.team("acme")
    site.put(key, batch(1, count))
    site.flush()
    assert site.merged(60)
    site.flush()
    return key


def ways(report):
    """How many objects a backup copied inside the store, through nodes and through the command."""
    return [int(n) for n in re.findall(rb"(\d+) (?:inside|through)", report)]


def noting(proxy, method):
    """The objects for which the proxy gets requests of a method, from now on."""
    noted = set()
    proxy.rule = lambda verb, target: noted.add(target) if verb == method and "/data/" in target else None
    return noted


def test_backups_to_different_urls_stay_apart(rig):
    """What follows `#` in a store URL must not be dropped. Refusing such a URL is right too."""
    site = rig.single(latency="0", fail=0)
    key, first, second = site.team("acme"), site.store_url("backups/gen#1"), site.store_url("backups/gen#2")
    site.put(key, batch(1, 50))
    site.flush()
    if site.cli("backup", "--store-url", site.bucket, "--to", first).returncode:
        return
    site.admin("DELETE", "/teams/acme")
    site.flush()
    site.must("backup", "--store-url", site.bucket, "--to", second)
    site.kill(0)
    site.must("restore", "--store-url", first, "--yes")
    site.serve(1, bucket=first, seeds=[1])
    got = site.at(1).count(key)
    expect(got == 50, f"of the 50 spans of the first backup, its restore has: {got}")


@takes(15)
def test_a_backup_has_the_newest_spans_or_says_that_it_lacks_them(rig):
    site = rig.single(latency="0", fail=0)
    key, copy = site.team("acme"), site.store_url("copy")
    site.put(key, batch(1, 50))
    site.serve(2, bucket=site.store_url("other"), seeds=[2])
    backup = ["backup", "--store-url", site.bucket, "--to", copy]
    for node, status in (None, 0), (2, 1):
        done = site.cli(*backup, node=node)
        expect(b"lacks the spans" in done.stdout, "the report does not say what is left out")
        expect(done.returncode == status, f"with node {node} named, it exited with {done.returncode}")
    assert b"lacks" not in site.must(*backup, node=0)
    site.must("restore", "--store-url", copy, "--yes")
    site.serve(1, bucket=copy, seeds=[1])
    got = site.at(1).count(key)
    expect(got == 50, f"of the 50 spans that were saved before the backup, it has: {got}")


@takes(35)
def test_old_nodes_neither_acknowledge_nor_answer_after_a_restore(rig):
    """They are paused while `restore` takes their bucket and a new cluster starts, and then wake."""
    site = rig.site()
    site.serve(0, 1, 2)
    key, new = site.team("acme"), site.at(3)
    site.put(key, batch(1, 10))
    site.flush()
    site.put(key, batch(20, 1))
    time.sleep(1)
    site.count(key)
    site.pause(0, 1, 2)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(3, seeds=[3])
    new.put(key, batch(50, 5, "newer"))
    site.resume(0, 1, 2)
    end = now() + 10

    def write(node):
        n, acknowledged = 1000 * (node + 1), 0
        while now() < end:
            n += 1
            time.sleep(0.02)
            acknowledged += site.at(node).post(key, batch(n, 1, "late"), timeout=3).ok
        return acknowledged

    acknowledged = sum(side_by_side(3, write))
    stale, got = site.count(key, "newer", seconds=3) == 0, new.count(key, "late")
    expect(
        got == acknowledged and not stale,
        f"the old nodes acknowledged {acknowledged} spans, and the cluster has {got}; a stale 200 after 10 s: {stale}",
    )


@takes(25)
def test_a_restore_gives_way_to_nodes_that_run_without_the_bucket(rig):
    site = rig.site()
    (is_connected := threading.Event()).set()
    link = Link(site.store_port(1), site.store_port(), watch=lambda _: is_connected.wait())
    site.serve(0, 1, 2, bucket=link.url("/live"))
    key = site.team("acme")
    site.put(key, batch(1, 10))
    is_connected.clear()
    restore = site.cli("restore", "--store-url", site.bucket, "--yes")
    is_connected.set()
    expect(b"can't reach the bucket" in restore.stderr, f"restore exited with {restore.returncode}")
    site.flush()
    link.close()


@takes(80)
def test_a_restore_revives_no_revoked_key_and_leaves_no_lost_team_in_the_bucket(rig):
    """A key is revoked and a new team's spans are sealed. All disks are lost before the next checkpoint."""
    site = rig.single(flags=["--seal-after", "1s", "--ledger-groups", 1], latency="0", fail=0)
    site.put(site.team("acme"), batch(1, 10))
    leaked = site.admin("POST", "/teams/acme/keys", {"scope": "read"})
    time.sleep(3)
    site.flush()

    def keys(containing):
        return set(site.objects(containing=containing))

    site.admin("POST", "/teams/acme/keys", {"scope": "full"})
    checkpoints = keys("checkpoints")
    wait(lambda: keys("checkpoints") - checkpoints, 10)
    before = keys("data/")
    site.admin("DELETE", f"/teams/acme/keys/{leaked['id']}")
    site.put(site.team("young"), batch(1, 10, "private"))
    if not wait(lambda: len(keys("data/") - before) >= 2, 4):
        missed("the seal took longer than a round of checkpoints")
    young = keys("data/") - before
    site.kill(0)
    site.wipe(0)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(0)
    got = site.count(leaked["api_key"])
    site.admin("DELETE", "/teams/young")
    gone = wait(lambda: not young & keys("data/"), 60)
    expect(got != 10 and gone, f"the revoked key gets: {got}; the lost team's objects are gone: {gone}")


@takes(50)
@pytest.mark.parametrize("kind", ["key", "team"])
def test_a_restore_undoes_no_removal_that_a_node_without_the_bucket_confirmed(rig, kind):
    """Bug 238. All disks are lost right after the reply."""
    site = rig.site(flags=["--ledger-groups", 1], latency="0", fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.start(0, 1)
    site.serve(2, bucket=proxy.url("/live"))
    site.team("acme")
    leaked = site.admin("POST", "/teams/acme/keys", {"scope": "read"})
    site.flush()
    proxy.rule = lambda *_: (503, b"")
    assert wait(lambda: site.at(2).metric("tidewrack_bucket_reachable") == 0, 60)
    site.at(2).admin("DELETE", f"/teams/acme/keys/{leaked['id']}" if kind == "key" else "/teams/acme")
    site.kill(0, 1, 2)
    site.wipe(0, 1, 2)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(0, 1, 2)
    got = site.ask("POST", "/v1/search", leaked["api_key"], {})
    expect(got.status == 401, f"the key gets {got}")


def test_a_backup_that_succeeds_can_be_restored_though_an_earlier_copy_decayed(rig):
    site = rig.single(latency="0", fail=0)
    site.put(site.team("acme"), batch(1, 500))
    site.flush()
    backup = ["backup", "--store-url", site.bucket, "--to", site.store_url("backup")]
    site.must(*backup)
    _, segment = site.largest_object("backup")
    flip_bit(segment, segment.stat().st_size // 2)
    second = site.cli(*backup).returncode
    restore = site.cli("restore", "--store-url", site.store_url("backup"), "--yes").returncode
    expect(second != 0 or restore == 0, f"the second backup exited with {second}, and its restore with {restore}")


@takes(25)
def test_restore_leaves_the_bucket_to_a_running_cluster_of_an_earlier_release(rig):
    earlier, site = rig.format_2(), rig.site()
    site.serve(0, 1, 2, binary=earlier)
    key = site.team("acme")
    site.put(key, batch(1, 10))
    site.flush()
    time.sleep(6)
    site.put(key, batch(100, 10))
    code = site.cli("restore", "--store-url", site.bucket, "--yes").returncode
    expect(code != 0, f"restore exited with {code} beside running nodes")


def test_a_backup_reads_nothing_that_the_store_has_checked_and_finds_decay_in_turn(rig):
    site = rig.single(flags=["--segment-max-spans", 1], latency="0", fail=0)
    with_segments(site, 3)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    backup, read = ["backup", "--store-url", proxy.url("/live"), "--to", proxy.url("/copy")], noting(proxy, "GET")
    assert ways(site.must(*backup)) == [6, 0, 0]
    assert b"6 objects, with" in site.must(*backup, "--recheck", 0)
    expect(not read, f"it read {read}")

    for path in site.objects("copy", "data/").values():
        decay(path)
    time.sleep(1)
    mended = [sum(ways(site.must(*backup, "--recheck", 1))) for _ in range(7)]
    expect(mended == [1, 1, 1, 1, 1, 1, 0], f"runs that each read one object copied {mended}")
    site.must("restore", "--store-url", site.store_url("copy"), "--yes")


@pytest.mark.parametrize("source", ["live", "first"])
def test_a_copy_inside_the_store_does_not_pass_on_a_source_that_has_decayed(rig, source):
    """The objects of a backup have a stored checksum, which the store repeats for their copies."""
    site = rig.single(flags=["--segment-max-spans", 1], latency="0", fail=0)
    with_segments(site, 1)
    site.kill(0)
    site.must("backup", "--store-url", site.bucket, "--to", site.store_url("first"))
    for path in site.objects(source, "data/").values():
        decay(path)
    done = site.cli("backup", "--store-url", site.store_url(source), "--to", site.store_url("second"))
    expect(done.returncode and b"missing or corrupt" in done.stderr, f"the backup exited with {done.returncode}")


@takes(20)
def test_nodes_share_a_backup_with_their_own_keys_and_only_to_hosts_that_they_trust(rig):
    site = rig.site(flags=["--segment-max-spans", 1], latency="0", fail=0)
    site.start_store(1)
    site.serve(0, 1, 2, flags=["--backup-hosts", site.store_url("", 1)])
    key, secret = with_segments(site, 40), b"zqthecommandsown"
    site.env |= {"AWS_ACCESS_KEY_ID": secret.decode(), "AWS_SECRET_ACCESS_KEY": secret.decode()}
    signers = set()
    link = Link(
        site.spare_port, site.store_port(1), watch=lambda sent: signers.update(re.findall(rb"Credential=(\w+)/", sent))
    )
    rig.callback(link.close)
    report = site.must("backup", "--store-url", site.bucket, "--to", link.url("/other"), node=0)
    expect(signers == {secret} and b"--backup-hosts" in report, f"a host that no node trusts saw {signers}")

    site.kill(2)
    inside, on_nodes, _ = ways(
        site.must("backup", "--store-url", site.bucket, "--to", site.store_url("copy", 1), node=0)
    )
    expect(inside == 0 and on_nodes >= 8, f"nodes copied {on_nodes} objects")
    expect(not holding(site.dir, secret), "the command's keys were stored or logged")
    segment = next(iter(site.objects(containing="data/"))).rsplit("/", 1)[1]
    for url in (site.bucket, site.store_url("copy", 1)):
        asked = {"to": [url], "backup": 1, "object": segment, "bytes": 1, "may_be_there": False}
        refusal = site.ask("POST", "/v1/admin/backup-object", site.env["TIDEWRACK_ADMIN_TOKEN"], asked)
        expect(b"that backup" in refusal.data, f"a copy into {url}, which is not the backup meant, gets {refusal}")
    site.must("restore", "--store-url", site.store_url("copy", 1), "--yes")
    site.serve(3, bucket=site.store_url("copy", 1), seeds=[3])
    assert site.at(3).count(key) == 40


@takes(20)
def test_a_restore_goes_on_from_what_a_killed_one_and_a_share_have_read(rig):
    site = rig.single(flags=["--segment-max-spans", 1], latency="0", fail=0)
    with_segments(site, 600)
    site.kill(0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    restore, objects = ["restore", "--store-url", proxy.url("/live")], site.objects(containing="data/")
    shared = noting(proxy, "GET")
    site.must(*restore, "--share", "2/4")
    reads = itertools.count()
    proxy.rule = lambda _, target: HOLD if "/data/" in target and next(reads) >= 300 else None
    site.spawn("restore", site.lane.load_cores, [site.binary, *restore, "--yes"])
    assert wait(lambda: len(site.objects(containing="/read/")) == 2, 60)
    site.kill("restore")

    read = noting(proxy, "GET")
    assert b"were not read again" in site.cli(*restore).stdout
    expect(
        shared and not read & shared and len(read) <= len(objects) - len(shared) - 256, f"it read {len(read)} objects"
    )
    for target in shared:
        flip_bit(objects[target.removeprefix("/live/")], 0)
    done = site.cli(*restore, "--yes")
    expect(b"missing or corrupt" in done.stderr, "objects that were written since they were read passed for whole")
    site.must(*restore, "--yes", "--without-damaged")
    assert not site.objects(containing="/read/")


def test_a_restore_reads_again_what_a_backup_has_since_found_damaged(rig):
    site = rig.single(flags=["--segment-max-spans", 1], latency="0", fail=0)
    with_segments(site, 1)
    site.kill(0)
    copy = site.store_url("copy")
    site.must("backup", "--store-url", site.bucket, "--to", copy)
    site.must("restore", "--store-url", copy, "--share", "1/1")
    for bucket in ("live", "copy"):
        for path in site.objects(bucket, "data/").values():
            decay(path)
    assert site.cli("backup", "--store-url", site.bucket, "--to", copy).returncode
    done = site.cli("restore", "--store-url", copy, "--yes")
    expect(b"missing or corrupt" in done.stderr, f"the restore exited with {done.returncode}")

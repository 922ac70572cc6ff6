"""What releases 0.3.0 and 0.4.0 stored opens whole: before the format is raised, after it, and from a backup."""

import os
import shutil
import tarfile
import time
from dataclasses import replace
from pathlib import Path

import pytest

from rig import expect, takes, wait
from rig.api import ADMIN
from rig.otlp import request
from test_lost_and_found import listed, texts, version

SAMPLES = Path(__file__).with_name("samples")
SAMPLE = SAMPLES / "notes-and-found-v5.tar.xz"


def sample_site(rig):
    """A data folder is bound to its node's address, so the ports are fixed."""
    rig.lane = replace(rig.lane, port=30500)
    return rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1, "--seal-after", "10min"])


def annotate(site, key, trace, **values):
    notes = [{"trace_id": f"{trace:032x}", "name": name, "value": value} for name, value in values.items()]
    assert site.ask("POST", "/v1/annotations", key, {"annotations": notes}).ok


def annotations(site, key, trace):
    reply = site.ask("GET", f"/v1/traces/{trace:032x}/annotations", key)
    return {note["name"]: note["value"] for note in reply.json["annotations"]} if reply.ok else reply


def write_sample(rig, number):
    """How each sample was made, with a build of its release: the folder and the bucket of a node that was killed."""
    site = sample_site(rig)
    site.serve(0)
    key = site.team("acme")
    site.admin("PUT", "/teams/acme/limits", {"ingest_bytes_per_s": 10**9})
    site.put(key, [version(1, "sealed")])
    annotate(site, key, 1, verdict="bad", score=0.5, stale=True, dropped="soon")
    site.flush()
    site.outage(True)
    site.put(key, [version(2, "replayed")])
    annotate(site, key, 2, verdict="replayed")
    assert (
        site.ask("POST", "/v1/traces", key, request([version(2, "refused")]), {"Tidewrack-Revision": "0"}).status == 412
    )
    site.kill(0)
    site.outage(False)
    shutil.rmtree(site.folder(0) / "ledger")
    site.start(0)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)
    annotate(site, key, 1, stale=None)
    site.flush()
    site.put(key, [version(3, "unsealed")])
    annotate(site, key, 1, verdict="fine", dropped=None)
    expect_whole(site, key, "as it is made")
    site.kill(0)
    shutil.rmtree(site.folder(0) / "cache")
    (site.dir / "api-key").write_text(key)
    with tarfile.open(SAMPLES / f"notes-and-found-v{number}.tar.xz", "w:xz") as archive:
        for name in ("api-key", "n0", "store0/live"):
            archive.add(site.dir / name, name)


def expect_whole(site, key, when):
    found = {
        "spans": texts(site, key),
        "annotations": [annotations(site, key, trace) for trace in (1, 2, 3)],
        "counts": [site.count(key, q) for q in ("@note.verdict:=fine", "@note.verdict:=bad", "@note.score:>0")],
        "listed": listed(site, "acme"),
        "limit": site.status("acme")["ingest_bytes_per_s"],
    }
    stored = {
        "spans": ["sealed", "replayed", "unsealed"],
        "annotations": [{"verdict": "fine", "score": 0.5}, {"verdict": "replayed"}, {}],
        "counts": [1, 0, 1],
        "listed": [(2, "refused")],
        "limit": 10**9,
    }
    expect(found == stored, f"{when}: {found}")


@takes(40)
@pytest.mark.parametrize("number", [5, 6])
def test_annotations_and_a_lost_and_found_open_whole(network, rig, number):
    site = sample_site(rig)
    site.kill("store0")
    shutil.unpack_archive(SAMPLES / f"notes-and-found-v{number}.tar.xz", site.dir)
    key = (site.dir / "api-key").read_text()
    site.start_store()
    site.serve(0)
    assert site.admin("GET", "/status")["format"] == 6
    expect_whole(site, key, "before the raise")
    site.must("upgrade", "--yes", node=0)
    site.kill(0)
    site.serve(0)
    assert site.admin("GET", "/status")["format"] > 6
    expect_whole(site, key, "after the raise")
    assert site.compact()
    copy = site.store_url("copy")
    site.must("backup", "--store-url", site.bucket, "--to", copy, node=0)
    site.kill(0)
    site.wipe(0)
    site.must("restore", "--store-url", copy, "--yes")
    site.serve(0, bucket=copy)
    expect_whole(site, key, "after a merge, a backup and a restore")
    site.must("lost-and-found", "import", "acme", "--trace", f"{2:032x}", "--span", f"{2:016x}", node=0)
    expect(texts(site, key) == ["sealed", "refused", "unsealed"], "the listed version was not imported")


def restored_samples(rig, nodes):
    """Each node is a cluster on its own copy of the sample's bucket."""
    site = rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1])
    site.kill("store0")
    shutil.unpack_archive(SAMPLE, site.dir)
    site.wipe(0)
    site.start_store()
    for node in range(nodes):
        copy = site.store_url(f"copy{node}")
        site.must("backup", "--store-url", site.bucket, "--to", copy)
        site.must("restore", "--store-url", copy, "--yes")
        site.serve(node, seeds=[node], bucket=copy)
    return site


@takes(10)
def test_spans_that_format_5_sealed_as_annotations_are_found(network, rig):
    site = rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1])
    site.kill("store0")
    shutil.unpack_archive(SAMPLE.with_name("odd-times-v5.tar.xz"), site.dir / "store0")
    site.start_store()
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(0)
    key = site.admin("POST", "/teams/b/keys", {"scope": "read"})["api_key"]
    expect(wait(lambda: site.count(key, "hello") == 2, 60), "a search does not find both spans")


@takes(20)
def test_two_clusters_from_format_5_make_different_keys_for_one_request(network, rig):
    site, request_id = restored_samples(rig, 2), {"Idempotency-Key": "once" * 8}
    made = [site.at(n).ask("POST", "/v1/admin/teams/acme/keys", ADMIN, {"scope": "full"}, request_id) for n in (0, 1)]
    assert all(reply.ok for reply in made), made
    reply = site.at(1).ask("POST", "/v1/search", made[0].json["api_key"], {})
    expect(reply.status == 401, f"one cluster's key gets a {reply.status} from the other")


@takes(20)
def test_a_second_rescue_from_format_5_replaces_what_the_first_has_moved(network, rig):
    site = restored_samples(rig, 1)
    key = (site.dir / "api-key").read_text()
    for text in "draft", "final":
        site.must("import", "-", "--keep", "since-restore", "--key", key, node=0, stdin=request([version(9, text)]))
        assert site.count(key, "draft OR final") == 1
    expect(site.count(key, "final") == 1, "the first rescue's copy stands")


@takes(30)
@pytest.mark.parametrize("seeds", [1, 3])
def test_a_node_leaves_a_cluster_that_serves_in_format_5_as_it_is(rig, seeds):
    """With one seed, only the bucket names the other nodes."""
    old = os.environ.get("FORMAT_5") or pytest.skip("FORMAT_5 names no binary of 0.3.0")
    site = rig.site(seeds=seeds, latency="0", fail=0, flags=["--ledger-groups", 1])
    site.serve(0, 1, 2, binary=old)
    key = site.at(0).team("acme")
    site.at(0).put(key, [version(1, "kept")])
    peer = f"127.0.0.1:{site.peer_port(1)}".encode()
    assert wait(lambda: any(peer in it.read_bytes() for it in site.objects(containing="voters-of/root").values()), 60)
    site.stop(0)

    def stored():
        files = [*site.folder(0).rglob("*"), *site.objects(containing="charter").values()]
        return {path: path.read_bytes() for path in files if path.is_file() and path.stat().st_size}

    before = stored()
    site.start(0)
    expect(wait(lambda: site.has_exited(0), 30), "the node has started")
    expect("tidewrack upgrade --yes" in site.log(0), "its error does not name the step")
    expect(stored() == before, "it has written to its folder or the bucket")
    site.kill(0)
    site.serve(0, binary=old)
    site.kill(0, 1, 2)
    site.serve(0, 1, 2)
    expect(texts(site.at(0), key) == ["kept"], "the stopped cluster does not open whole")

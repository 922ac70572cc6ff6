"""What release 0.3.0 added to the stored data opens whole: before the format is raised, after it, and from a backup."""

import shutil
import tarfile
import time
from dataclasses import replace
from pathlib import Path

from rig import bug, expect, takes
from rig.api import ADMIN
from rig.otlp import request
from test_lost_and_found import listed, texts, version

SAMPLE = Path(__file__).with_name("samples") / "notes-and-found-v5.tar.xz"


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


def write_sample(rig):
    """How the sample was made, with a build of 0.3.0: the folder and the bucket of a node that was killed."""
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
    with tarfile.open(SAMPLE, "w:xz") as archive:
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
def test_annotations_and_a_lost_and_found_of_format_5_open_whole(network, rig):
    site = sample_site(rig)
    site.kill("store0")
    shutil.unpack_archive(SAMPLE, site.dir)
    key = (site.dir / "api-key").read_text()
    site.start_store()
    site.serve(0)
    assert site.admin("GET", "/status")["format"] == 5
    expect_whole(site, key, "in format 5")
    site.must("upgrade", "--yes", node=0)
    site.kill(0)
    site.serve(0)
    assert site.admin("GET", "/status")["format"] > 5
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


@bug(325, strict=True)
@takes(10)
def test_format_5_shows_spans_that_were_sealed_as_annotations(network, rig):
    site = rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1])
    site.kill("store0")
    shutil.unpack_archive(SAMPLE.with_name("odd-times-v5.tar.xz"), site.dir / "store0")
    site.start_store()
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(0)
    found = site.count(site.admin("POST", "/teams/b/keys", {"scope": "read"})["api_key"], "hello")
    expect(found == 2, f"a search finds {found} of 2 spans")


@bug(381, strict=True)
@takes(20)
def test_two_clusters_in_format_5_make_different_keys_for_one_request(network, rig):
    site, request_id = restored_samples(rig, 2), {"Idempotency-Key": "once" * 8}
    made = [site.at(n).ask("POST", "/v1/admin/teams/acme/keys", ADMIN, {"scope": "full"}, request_id) for n in (0, 1)]
    assert all(reply.ok for reply in made), made
    reply = site.at(1).ask("POST", "/v1/search", made[0].json["api_key"], {})
    expect(reply.status == 401, f"one cluster's key gets a {reply.status} from the other")


@bug(461, strict=True)
@takes(20)
def test_a_second_rescue_in_format_5_replaces_what_the_first_has_moved(network, rig):
    site = restored_samples(rig, 1)
    key = (site.dir / "api-key").read_text()
    for text in "draft", "final":
        site.must("import", "-", "--keep", "since-restore", "--key", key, node=0, stdin=request([version(9, text)]))
        assert site.count(key, "draft OR final") == 1
    expect(site.count(key, "final") == 1, "the first rescue's copy stands")

"""The data of an earlier release is served whole, from the first moment."""

import shutil
import tarfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import pytest

from rig import expect, takes, wait
from rig.api import ADMIN, PATIENCE
from rig.otlp import SECOND, span
from rig.proxies import HOLD, StoreProxy

SAMPLES = Path(__file__).with_name("samples")
SAMPLE = SAMPLES / "bucket-v1"
GIANT = SAMPLES / "giant-v1.tar.xz"
KEYS = SAMPLES / "keys-v1.tar.xz"
START = 1_750_000_000 * SECOND
STANDING = {1: "first", 2: "finished", 3: "first", 4: "tied", 7: "second", 8: "finished", 10: "third"}
"""The spans that are left in the samples `changed-vN`, by their ids, with the word of the copy that stands."""


def write_sample(rig, binary):
    """How the sample was made, with a build of 0.1.0: 80 MB of spans that compress to almost nothing."""
    site = rig.site(seeds=1, latency="0", fail=0, memory="4GiB", flags=["--ledger-groups", 1, "--seal-after", "10min"])
    site.serve(0, binary=binary)
    key = site.team("acme")
    for n in range(1, 81):
        site.put(key, [span(n, n, {"text": f"word{n} {'-' * 1_000_000}"})])
    site.flush()
    site.compact()
    site.flush()
    site.stop(0)
    shutil.copytree(site.store_folder() / "live", SAMPLE / "bucket")
    (SAMPLE / "api-key").write_text(key)


@takes(30)
def test_text_is_searched_before_the_segments_of_the_first_release_are_rewritten(rig):
    """The rewrite takes hours for a terabyte. Here the store holds back its upload instead."""
    site = rig.site(seeds=1, latency="0", fail=0)
    key = (SAMPLE / "api-key").read_text()
    shutil.copytree(SAMPLE / "bucket", site.store_folder() / "live")
    site.kill("store0")
    site.start_store()
    site.must("restore", "--store-url", site.bucket, "--yes")
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    proxy.rule = lambda method, target: HOLD if method in ("PUT", "POST") and "/data/" in target else None
    site.serve(0, bucket=proxy.url("/live"))
    assert site.count(key) == 80
    got = site.count(key, "word1", seconds=10)
    expect(got == 1, f"a lone search for a word gets: {got}")


def giant_text():
    """63 MB and 21 million tokens, in lines that all differ."""
    return "".join(f"{'一' * 300}{chr(0x4E00 + n % 20_000)}{chr(0x4E00 + n // 20_000)}。\n" for n in range(69_000))


def giant_keys():
    """3.5 million distinct keys and integers. Each is of one width, so that the sample compresses."""
    return {f"k{n:06x}": n + (1 << 21) for n in range(3_500_000)}


def giant_site(rig):
    """A data folder is bound to its node's address, so the ports are fixed."""
    rig.lane = replace(rig.lane, port=22500)
    return rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1, "--seal-after", "10min"])


def write_giant_sample(rig, binary, sample):
    """How `GIANT` and `KEYS` were made, with a build of 0.1.0: the folders of a node killed before its first seal."""
    site = giant_site(rig)
    site.serve(0, binary=binary)
    (site.dir / "api-key").write_text(key := site.team("acme"))
    site.put(key, [span(1, 1, {"text": "secret"}, start=START)])
    site.put(key, [span(2, 2, giant_keys() if sample == KEYS else {"text": giant_text()}, start=START)])
    site.kill(0)
    with tarfile.open(sample, "w:xz") as archive:
        for name in ("api-key", "n0", "store0/live"):
            archive.add(site.dir / name, name)


def start_converting(rig, sample):
    """Starts a node on a sample with a giant span, deletes the trace beside it, and asks for a flush."""
    site = giant_site(rig)
    site.kill("store0")
    shutil.unpack_archive(sample, site.dir)
    site.start_store()
    site.serve(0)
    key = (site.dir / "api-key").read_text()
    site.delete(key, 1)
    site.once("POST", "/v1/admin/flush", ADMIN, timeout=1)
    return site, key


def left(site):
    team = site.status("acme")
    return [team[name] for name in ("unsealed_bytes", "upgrade_pending_bytes", "deletions_pending")]


@takes(60)
def test_a_giant_span_of_the_first_release_is_converted_at_one_gib(network, rig):
    site, key = start_converting(rig, GIANT)
    expect(wait(lambda: not any(left(site)), 2 * PATIENCE), f"unsealed, not converted and not erased: {left(site)}")
    expect([site.count(key, q) for q in ("", "secret", "丂丁")] == [1, 0, 1], "the counts are wrong")
    expect(giant_text().encode() in site.trace(key, 2).data, "the span is not whole")
    expect(site.peak_mib(0) <= 1024, f"the peak was {site.peak_mib(0)} MiB")


@takes(90)
@pytest.mark.parametrize("searched", [False, True])
def test_millions_of_keys_of_the_first_release_are_converted_within_the_memory_limit(network, rig, searched):
    """A search builds the old tail again, if the conversion has let go of it."""
    site, key = start_converting(rig, KEYS)

    def has_ended():
        if searched:
            reply = site.once("POST", "/v1/search", key, {"q": "@k00002a:=2097194", "limit": 0, "count": True})
            expect(reply.json["total"] == 1 if reply.ok else reply.status in (429, 503), f"a search gets {reply}")
        return site.peak_mib(0) > 1024 or not any(left(site))

    is_done = wait(has_ended, 2 * PATIENCE)
    expect(site.peak_mib(0) <= 1024, f"the peak was {site.peak_mib(0)} MiB")
    expect(is_done, f"unsealed, not converted and not erased: {left(site)}")


def copies(word, *numbers, seconds=0):
    """Spans 5, 6 and 9 are in traces that get deleted."""
    traces, end = {5: 2, 6: 2, 9: 3}, START + (1 + seconds) * SECOND
    return [span(traces.get(n, 1), n, {"text": f"{word} copy {n}"}, start=START + n, end=end) for n in numbers]


def write_changed_sample(rig, binary, version):
    """How the samples were made, with a build of each release. Spans were replaced and deleted after their seal and
    before it, and the bucket was copied while their old copies were still there. 0.1.0 had no backups."""
    site = rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1, "--seal-after", "10min"])
    site.binary, sample = binary, SAMPLES / f"changed-v{version}"
    site.serve(0)
    key = site.team("acme")
    site.put(key, copies("first", 1, 2, 3, 4, 5, 6))
    site.flush()
    site.put(key, copies("second", 7, 8, 9) + copies("tied", 4))
    site.put(key, copies("finished", 2, 8, seconds=5))
    site.delete(key, 3)
    site.flush()
    site.put(key, copies("third", 10))
    site.delete(key, 2)
    site.flush()
    site.pause(0)
    shutil.copytree(site.store_folder() / "live", sample / "bucket")
    if version > 1:
        site.must("backup", "--store-url", site.bucket, "--to", site.store_url("backup"))
        shutil.copytree(site.store_folder() / "backup", sample / "backup")
    (sample / "api-key").write_text(key)


def is_write(method):
    return method not in ("GET", "HEAD")


def kill_after_each_write(site, proxy, *command):
    """Runs a command again and again. Each run is killed once one more of its writes has landed than the last's."""
    for allowed in range(100):
        writes = iter(range(allowed))
        proxy.rule = lambda method, _, writes=writes: HOLD if is_write(method) and next(writes, None) is None else None
        process = site.spawn("command", site.lane.load_cores, [site.binary, *command])
        assert wait(lambda: proxy.held or site.has_exited("command"), PATIENCE)
        site.kill("command")
        proxy.release()
        if process.returncode >= 0:
            proxy.rule = lambda *_: None
            assert allowed > 0
            expect(process.returncode == 0, f"after {allowed} kills, {command[0]} says: {site.log('command')[-300:]}")
            return
    raise AssertionError("it never ends")


def expect_whole(site, key, when):
    reply = site.trace(key, 1, as_json=True)
    expect(reply.ok, f"{when}, the trace gets {reply.status}")
    spans = [it for group in reply.json["resourceSpans"] for scope in group["scopeSpans"] for it in scope["spans"]]
    texts = [it["attributes"][0]["value"]["stringValue"] for it in spans]
    expect(texts == [f"{word} copy {n}" for n, word in STANDING.items()], f"{when}, the trace has {texts}")
    counts = [site.count(key, q) for q in ("", "copy", "first", "second", "third", "finished", '"tied copy 4"')]
    expect(counts == [7, 7, 2, 1, 1, 2, 1], f"{when}, the counts are {counts}")


@takes(70)
@pytest.mark.parametrize(
    "source",
    ["v1/bucket", *(f"v{version}/{kind}" for version in (2, 3, 4, 5) for kind in ("bucket", "backup", "updated"))],
)
def test_replaced_and_deleted_spans_stay_so_through_a_restore_with_kills(rig, source):
    """An `updated` backup is the release's, after today's command has made another of the same bucket over it."""
    version, kind = source.split("/")
    site, sample = rig.site(seeds=1, latency="0", fail=0), SAMPLES / f"changed-{version}"
    key = (sample / "api-key").read_text()
    shutil.copytree(sample / ("bucket" if kind == "bucket" else "backup"), site.store_folder() / "live")
    shutil.copytree(sample / "bucket", site.store_folder() / "source")
    site.kill("store0")
    site.start_store()
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    if kind == "updated":
        kill_after_each_write(
            site, proxy, "backup", "--store-url", site.store_url("source"), "--to", proxy.url("/live")
        )
    kill_after_each_write(site, proxy, "restore", "--store-url", proxy.url("/live"), "--yes")

    # The new node is killed at its first checkpoint, which lands afterwards, and then as it uploads a segment.
    for part in ("/checkpoints/", "/data/"):
        proxy.rule = lambda method, target, part=part: HOLD if is_write(method) and part in target else None
        site.start(0, bucket=proxy.url("/live"))
        if part == "/data/":
            expect_whole(site, key, "after one kill")
            site.put(key, copies("first", 2, 3, 5) + copies("second", 8, 9) + copies("first", 1, seconds=5))
            site.once("POST", "/v1/admin/flush", ADMIN, timeout=1)
        assert wait(lambda: proxy.held, PATIENCE), f"it wrote nothing to {part}"
        site.kill(0)
        proxy.release()
    proxy.rule = lambda *_: None
    site.serve(0, bucket=proxy.url("/live"))
    expect_whole(site, key, "after old copies were sent again")
    site.flush()
    assert site.compact(PATIENCE) and wait(lambda: site.status("acme")["upgrade_pending_bytes"] == 0, PATIENCE)
    expect_whole(site, key, "after a merge")

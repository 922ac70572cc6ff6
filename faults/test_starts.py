"""A node starts, and stops, without an operator's help, also after a mistake or a fault."""

import http.client
import json
import shutil
import struct
import threading
import time
import zlib
from contextlib import closing
from signal import SIGTERM

import pytest

from rig import expect, missed, takes, wait
from rig.api import PATIENCE
from rig.client import open_trace
from rig.files import flip_bit, holding, overwrite
from rig.otlp import batch, blob, span
from rig.proxies import StoreProxy


@takes(40)
@pytest.mark.parametrize("wiped", [(0, 1, 2), ()], ids=["empty_folders", "same_folders"])
def test_a_cluster_is_founded_once_a_mistyped_seed_is_corrected(rig, wiped):
    site = rig.site()
    site.start(0, 1, 2, seeds=[0, 1, 3])
    time.sleep(4)
    site.kill(0, 1, 2)
    site.wipe(*wiped)
    site.start(0, 1, 2)
    expect(site.ready(0, 1, 2, seconds=30), f"with the right seeds: {site.readiness()}")


@takes(45)
def test_an_empty_node_that_starts_before_its_peers_waits_out_an_outage(rig):
    """The other two can't serve without it. Its first try at the bucket ends after 30 s."""
    site = rig.quick_cluster()
    site.outage(True)
    site.kill(0, 1, 2)
    site.wipe(0)
    site.start(0)
    time.sleep(2)
    site.start(1, 2)
    expect(not wait(lambda: site.has_exited(0), 35), f"it ends its log with {site.log(0)[-300:]}")
    site.outage(False)
    expect(site.ready(0, 1, 2, seconds=60), f"after the outage: {site.readiness()}")


def test_up_forgets_a_store_url_that_it_refused(rig):
    site = rig.site()
    folder = site.dir / "up"

    def serves(*more):
        site.start_up(*more)
        assert wait(
            lambda: site.has_exited("up") or (folder / "cluster.json").exists() and site.readiness().ok, PATIENCE
        )
        served = not site.has_exited("up")
        site.stop("up")
        return served

    assert serves()
    assert not serves("--store-url", site.store_url("other"))
    expect(serves(), f"a plain `up` then says: {site.log('up').splitlines()[-1]}")


def test_up_that_ends_before_it_serves_remembers_the_bucket_that_its_node_took(rig):
    """The bucket fails as soon as the node has its charter."""
    site = rig.site(latency="0", fail=0)
    folder, proxy = site.dir / "up", rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    charter = folder / "node-0/charter"
    proxy.rule = lambda *_: (503, b"") if charter.exists() else None
    site.start_up("--store-url", proxy.url("/live"))
    assert wait(charter.exists, PATIENCE)
    site.stop("up")
    if (folder / "cluster.json").exists():
        missed("it served")
    proxy.rule = lambda *_: None
    site.start_up()
    assert wait(lambda: site.has_exited("up") or (folder / "cluster.json").exists(), PATIENCE)
    expect(not site.has_exited("up"), f"a plain `up` then says: {site.log('up').splitlines()[-1]}")
    site.stop("up")
    expect(not (folder / "store").exists(), "it has started a store of its own")


@takes(80)
def test_a_node_restarts_without_its_seed_while_the_bucket_is_down(rig):
    """The seed was drained, as the documents allow, and the node has no vote in the root group."""
    site, later = rig.single(flags=["--replicas", 3, "--ledger-groups", 2]), range(1, 6)
    site.serve(*later)
    site.put(site.team("acme"), batch(1, 10))
    site.must("drain", f"127.0.0.1:{site.peer_port(0)}", node=1)
    site.kill(0)
    time.sleep(15)
    outsiders = [node for node in later if not any(site.folder(node).glob("root/*.log"))]
    node = outsiders[0] if outsiders else missed("every node votes in the root group")
    site.kill("store0", node)
    site.start(node)
    expect(site.ready(node, seconds=40), f"after at most 40 s: {site.at(node).readiness()}")


@takes(30)
def test_a_torn_ledger_frame_is_no_damage_whatever_ids_it_holds(rig):
    """The trace id looks like an empty frame. The tear is zeros from the last 8 bytes of its frame on."""
    trace = bytes(8) + struct.pack("<I", zlib.crc32(bytes(8))) + b"tail"
    site = rig.single(latency="0", fail=0)
    key, ledger = site.team("acme"), site.folder(0) / "ledger"
    site.put(key, [span(1, i) for i in range(1, 101)])
    time.sleep(0.5)
    site.put(key, [span(int.from_bytes(trace, "big"), 1)])
    site.kill(0)
    logs = [ledger / name for name in holding(ledger, trace) if name.endswith(".log")]
    path = logs[0] if logs else missed("the commit is in a snapshot already")
    log, end = path.read_bytes(), 0
    while end < log.index(trace):
        end += 12 + struct.unpack_from("<I", log, end)[0]
    assert end <= len(log), "frames are no longer a length, 8 more bytes of header, and the content"
    overwrite(path, end - 8, bytes(len(log) - end + 8))
    site.start(0)
    expect(site.ready(0, seconds=25), f"at most 25 s after a torn write: {site.readiness()}")


@takes(20)
def test_an_empty_node_recovers_beside_one_with_damaged_snapshots(rig):
    site = rig.cluster(5, latency="0", fail=0)
    site.put(site.team("acme"), [span(1, 1)])
    for snapshot in site.folder(4).glob("*/*.snapshot"):
        flip_bit(snapshot, 40)
    site.kill(0)
    site.wipe(0)
    site.start(0)
    expect(site.ready(*range(5), seconds=130), f"the empty node after at most 130 s: {site.at(0).readiness()}")


@takes(30)
def test_a_stopping_node_finishes_a_trace_that_is_being_read(rig):
    """The reader takes a steady 2 MB/s."""
    site = rig.cluster(fail=0)
    key = site.team("acme")
    for first in range(1, 481, 40):
        site.put(key, [span(1, i, blob("blob", bytes(100_000))) for i in range(first, first + 40)])
    reply, got, cut = open_trace(site.port(0), key, 1), 0, None
    if reply.status != 200:
        missed(f"the read got {reply.status}")
    threading.Timer(1, site.send, [SIGTERM, 0]).start()
    try:
        while part := reply.read(200_000):
            got += len(part)
            time.sleep(0.1)
    except (OSError, http.client.HTTPException) as error:
        cut = error
    expect(not cut, f"{got // 10**6} of 48 MB were read; the reply ended with {cut!r}")


@takes(80)
def test_five_ready_nodes_keep_no_span_in_three_copies(rig):
    """The store refuses segments, so nothing is sealed. One of four nodes is being drained, and a spare is started in
    its place. A restart ends the drain, and so makes five."""
    site = rig.site(flags=["--ledger-groups", 2, "--seal-after", "600s"])
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    bucket, refusal = proxy.url("/live"), (503, b"<Error><Code>SlowDown</Code></Error>")
    site.serve(*range(5), bucket=bucket)
    site.must("drain", f"127.0.0.1:{site.peer_port(4)}", node=0)
    site.kill(4)
    time.sleep(2)
    first = site.at(0)

    def holders():
        return [node for node in range(5) if holding(site.folder(node) / "journal", word.encode())]

    for number in range(30):
        word = f"held-by-{number}-of-them"
        first.put(first.team(f"t{number}"), [span(1, 1, name=word)])
        time.sleep(0.3)
        if 3 in holders():
            break
        first.flush()
    else:
        missed("node 3 held no extent")
    proxy.rule = lambda method, target: refusal if method == "PUT" and "/data" in target else None
    drain = ("drain", f"127.0.0.1:{site.peer_port(3)}")
    threading.Thread(target=site.cli, args=drain, kwargs={"node": 0}, daemon=True).start()
    time.sleep(2)
    site.start(4, bucket=bucket)
    site.ready(4, seconds=20)
    site.kill(3)
    site.start(3, bucket=bucket)
    ready = site.ready(*range(5), seconds=30)
    expect(not ready or len(holders()) == 5, f"all five are ready, and the span's holders are {holders()}")


@takes(60)
def test_options_that_were_accepted_still_start_a_cluster_that_has_grown(rig):
    site, replicas = rig.cluster(), ["--replicas", 3]
    site.kill(0, 1, 2)
    site.start(*range(5), flags=replicas)
    if not site.ready(*range(5), seconds=60):
        missed("the option was refused at once")
    time.sleep(3)
    site.kill(*range(5))
    site.wipe(4)
    site.start(*range(5), flags=replicas)
    expect(site.ready(*range(5), seconds=20), "the nodes don't start again")


@takes(40)
def test_up_keeps_its_bucket_when_the_node_folders_are_lost(rig):
    site = rig.site()
    folder = site.dir / "up"
    site.start_up("--store-url", site.bucket)
    site.must("team", "create", "acme", "--dir", folder)
    site.must("flush", "--dir", folder)
    assert wait((folder / "cluster.json").exists, PATIENCE)
    site.stop("up")
    shutil.rmtree(folder / "node-0")
    site.env["TIDEWRACK_SECRET"] = json.loads((folder / "founding.json").read_text())["secret"]
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.start_up()
    expect(b"acme" in site.must("status", "--dir", folder), "`up` serves a new cluster")

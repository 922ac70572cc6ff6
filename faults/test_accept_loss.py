"""`accept-loss` gives up only what no remaining node holds, and leaves a cluster that works."""

import contextlib
import itertools
import random
import shutil
import socket
import threading
import time

import pytest

from rig import background, expect, missed, takes, wait
from rig.api import ADMIN
from rig.client import call
from rig.files import holding
from rig.otlp import DAY, NOW, SECOND, batch, request, span


@takes(85)
def test_a_missing_segment_does_not_stop_writes_after_a_loss(rig):
    """The unsealed replacement of a span is lost, and the repair needs the segment that has the earlier copy."""
    site = rig.site(disk_cache="0", flags=["--seal-after", "10min"])
    site.serve(0, 1, 2)
    key = site.team("t")
    site.put(key, batch(1, 10))
    site.flush()
    segment, path = site.largest_object()
    site.put(key, [span(1, 1, {"text": "finished"}, end=NOW + SECOND)])
    time.sleep(1)
    site.kill(0, 1, 2)
    shutil.rmtree(site.folder(0) / "journal")
    site.wipe(1, 2)
    while path.exists():
        call(site.store_port(), "DELETE", f"/live/{segment}")
    site.start(0)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)
    site.serve(1, 2)
    new = request([span(77, 77, start=NOW + 1000 * SECOND)])
    reply = site.ask("POST", "/v1/traces", key, new, seconds=30)
    if not reply.ok:
        site.ask("DELETE", f"/v1/traces/{1:032x}", key, seconds=30)
        site.cli("accept-loss", "--yes", node=0)
        reply = site.ask("POST", "/v1/traces", key, new, seconds=30)
    expect(reply.ok, f"a new span gets {reply}")


@takes(50)
def test_status_counts_all_spans_after_a_loss(rig):
    """Running spans are lost with the ingest nodes, and the marks that name them outlast a flush and a compaction."""
    site = rig.site(flags=["--replicas", 3])
    site.start(0, 1, 2, flags=["--roles", "ledger,search,compact"])
    site.start(3, 4, 5, flags=["--roles", "ingest"])
    assert site.ready(*range(6))
    time.sleep(2)
    key = site.team("acme")
    site.put(key, batch(1, 50))
    site.kill(3, 4, 5)
    site.wipe(3, 4, 5)
    time.sleep(6)
    site.put(key, [span(i, i, {"text": "done"}, end=NOW + SECOND) for i in range(1, 51)])
    site.must("accept-loss", "--yes", node=0)
    site.flush()
    site.put(key, batch(300, 1))
    site.admin("POST", "/compact", {})
    time.sleep(20)
    said, got = site.status("acme")["spans"], site.count(key)
    expect(said == got, f"status says {said} spans, and a search counts {got}")


def lost_beside_a_pause(rig):
    """How many acknowledged spans are gone if one of five nodes pauses for 3 s just as `accept-loss` runs."""
    site = rig.site(seeds=5)
    site.serve(*range(5))
    keys, stop, victim = site.teams(16), threading.Event(), random.randint(1, 4)
    others = site.at(*(node for node in range(5) if node != victim))

    def write(key):
        acknowledged = set()
        for n in itertools.count(1):
            if others.post(key, batch(n, 1), timeout=1).ok:
                acknowledged.add(n)
            if stop.wait(0.04):
                return acknowledged

    def pause():
        time.sleep(0.1)
        site.pause(victim)
        time.sleep(3)
        site.resume(victim)

    writers = [background(write, key) for key in keys]
    time.sleep(2)
    paused = background(pause)
    site.cli("accept-loss", "--yes", node=0)
    paused.result()
    time.sleep(2)
    stop.set()
    acknowledged = [writer.result() for writer in writers]
    flush = site.ask("POST", "/v1/admin/flush", ADMIN, {})
    expect(flush.ok, f"with all nodes back, flush got {flush}")
    return sum(len(sent - (site.span_ids(key) or set())) for key, sent in zip(keys, acknowledged))


@takes(110)
def test_a_group_with_a_live_majority_keeps_its_writes(rig):
    # The paused node must lead a group, so this takes a few tries.
    for attempt in range(1, 6):
        with rig:
            lost = lost_beside_a_pause(rig)
        expect(not lost, f"{lost} acknowledged spans are gone, in try {attempt}")


@takes(70)
def test_only_the_nodes_that_the_report_named_are_removed(rig):
    """Two of six nodes are lost. A third, which shares groups with them, pauses for 2 s as the operator confirms."""
    site = rig.site(flags=["--replicas", 3])
    site.serve(*range(6))
    time.sleep(20)
    keys = site.teams(24)
    site.flush()
    for key in keys:
        site.put(key, batch(1, 10))
    votes = {node: {log.name for log in site.folder(node).glob("ledger/*.log")} for node in range(1, 6)}
    *lost, paused = max(
        itertools.combinations(votes, 3), key=lambda three: len(set.intersection(*(votes[node] for node in three)))
    )
    time.sleep(1)
    site.kill(*lost)
    time.sleep(2)
    site.cli("accept-loss", node=0)
    site.pause(paused)
    resume = threading.Timer(2, site.resume, [paused])
    resume.start()
    site.must("accept-loss", "--yes", node=0)
    resume.join()
    time.sleep(8)
    lacking = sum(site.count(key, seconds=20) != 10 for key in keys)
    expect(not lacking, f"{lacking} of 24 teams lack acknowledged spans")


HOLDING = ["--roles", "ingest,search,compact"]


def with_ledger_nodes(rig, *flags, gateway=False, **settings):
    """Nodes 0 to 2 have the ledger's role alone, and 3 to 5 all the others. The `gateway` is node 6, and holds nothing."""
    site = rig.site(flags=["--replicas", 3, *flags], **settings)
    site.start(0, 1, 2, flags=["--roles", "ledger"])
    site.start(3, 4, 5, flags=HOLDING)
    if gateway:
        site.start(6, flags=["--roles", "search"])
    assert site.ready(*range(6 + gateway))
    time.sleep(3)
    return site


def lose_the_ledger_nodes(site):
    site.kill(0, 1, 2)
    time.sleep(2)
    site.must("accept-loss", "--yes", node=3)


@takes(40)
def test_spans_that_every_holder_has_survive_the_loss_of_the_ledger_nodes(rig):
    site = with_ledger_nodes(rig)
    keys, survivor = site.teams(8), site.at(3)
    for key in keys:
        survivor.put(key, batch(1, 10))
    site.flush()
    for key in keys:
        survivor.put(key, batch(100, 10, "unsealed"))
    site.kill(0, 1, 2)
    time.sleep(2)
    site.cli("accept-loss", node=3)
    site.must("accept-loss", "--yes", node=3)
    got = [survivor.count(key, "unsealed") for key in keys]
    expect(got == [10] * 8, f"of 80 unsealed spans that three remaining nodes held, the teams have {got}")


@takes(45)
def test_a_loss_is_accepted_through_the_folder_while_up_waits(rig):
    """The second start has other ports than the first."""
    site = rig.site()
    folder = site.dir / "up"
    site.start_up()
    site.must("team", "create", "acme", "--dir", folder)
    site.must("flush", "--dir", folder)
    site.stop("up")
    shutil.rmtree(folder / "node-0")
    site.start_up(base_port=site.port(4))
    assert wait(lambda: "accept-loss" in site.log("up"), 60)
    accepted = site.cli("accept-loss", "--yes", "--dir", folder)
    expect(accepted.returncode == 0, f"accept-loss says: {accepted.stderr!r}")
    assert b"acme" in site.must("status", "--dir", folder)


@takes(60)
def test_a_timed_out_version_does_not_undo_a_later_resend_after_a_loss(rig):
    """Version 2 times out, and version 1 is then sent again. That resend leaves no copy of its own."""
    site = with_ledger_nodes(rig, "--memory-cache", 0, disk_cache="0")
    key, node, sealed = site.team("acme"), site.at(3), batch(1, 50)
    node.put(key, sealed)
    site.flush()
    time.sleep(8)
    first, second = (span(5000, 5000, {"text": text}) for text in ("first", "second"))
    node.put(key, [first])
    # The check of a sealed span waits for the bucket.
    site.pause("store0")
    failed = node.post(key, [sealed[0], second], timeout=0.4)
    time.sleep(0.2)
    resent = node.post(key, [first])
    site.resume("store0")
    assert not failed.ok and resent.ok
    time.sleep(7)
    assert node.count(key, "first") == 1
    lose_the_ledger_nodes(site)
    expect(node.count(key, "first") == 1, "the version that timed out stands")


@takes(45)
@pytest.mark.parametrize("power_cut", [False, True])
def test_a_version_that_waited_on_a_paused_gateway_replaces_no_later_one_after_a_loss(rig, power_cut):
    """The gateway resumes once the ledger is gone, so the version is written and never committed."""
    site = with_ledger_nodes(rig, "--seal-after", "10min", gateway=True)
    key, node, gateway = site.team("acme"), site.at(3), site.at(6)
    first, second = (span(5000, 5000, {"text": text}) for text in ("first", "second"))
    node.put(key, [span(5000, 5000)])
    site.flush()
    gateway.put(key, batch(1, 1))
    site.pause(6)
    late = background(gateway.post, key, [first])
    time.sleep(0.3)
    node.put(key, [second])
    site.kill(0, 1, 2)
    site.resume(6)
    assert not late.result().ok
    if power_cut:
        site.kill(3, 4, 5, 6)
        site.start(3, 4, 5, flags=HOLDING)
        time.sleep(3)
    site.must("accept-loss", "--yes", node=3)
    expect(node.count(key, "second") == 1, "the version that was never committed stands")
    expect({span["reason"] for span in node.listed("acme")} == {"conflict"}, "that version is not listed")


@takes(60)
def test_a_large_request_that_waited_on_a_paused_gateway_replaces_no_later_version_after_a_loss(rig):
    """It has two parts. The check of a sealed span waits for the bucket, so it is written and never committed."""
    site = with_ledger_nodes(rig, "--memory-cache", 0, "--seal-after", "10min", gateway=True, disk_cache="0")
    key, node, gateway, sealed = site.team("acme"), site.at(3), site.at(6), batch(1, 50)
    first, second = (span(9000, 9000, {"text": text}) for text in ("first", "second"))
    node.put(key, sealed)
    site.flush()
    time.sleep(8)
    site.pause(6)
    late = background(gateway.post, key, [sealed[0], first, *batch(100, 4096)])
    time.sleep(0.3)
    node.put(key, [second])
    site.pause("store0")
    site.resume(6)
    failed = late.result()
    site.resume("store0")
    if failed.ok:
        missed("the request was committed")
    time.sleep(8)
    assert node.count(key, "second") == 1
    lose_the_ledger_nodes(site)
    expect(node.count(key, "second") == 1, "the version that was never committed stands")
    listed = {int(span["span_id"], 16) for span in node.listed("acme")}
    expect(listed == {9000}, f"{len(listed)} spans are listed in place of that version")
    expect(node.count(key) == 51 + 4096, "its new spans are neither saved nor listed")


@takes(35)
@pytest.mark.parametrize("hidden_by", ["later_end", "later_end_after_a_resend", "retention"])
def test_an_acknowledged_request_with_an_outdated_version_survives_a_loss(rig, hidden_by):
    """Bug 244. One of its spans ends as an earlier version does, which a commit in the ledger's lost end has hidden."""
    site = with_ledger_nodes(rig, "--seal-after", "10min")
    key, node, start = site.team("acme"), site.at(3), time.time_ns() - DAY
    first, late = (span(1, 1, {"text": text}, start=start, end=start + 1) for text in ("first", "second"))
    node.put(key, [first])
    site.flush()
    if hidden_by == "later_end_after_a_resend":
        node.put(key, [late])
    if hidden_by == "retention":
        node.retain("acme", 3600)
    else:
        node.put(key, [span(1, 1, start=start, end=start + SECOND)])
    beside = [span(n, n, {"text": "beside"}, start=start + DAY) for n in range(100, 110)]
    assert node.ask("POST", "/v1/traces", key, request([late, *beside])).ok
    lose_the_ledger_nodes(site)
    got = node.count(key, "beside")
    expect(got == 10, f"of 10 acknowledged spans, {got} are left")


@takes(170)
@pytest.mark.parametrize("removal", ["deletion", "expiry", "first retention"])
def test_removed_spans_leave_the_journals_and_the_bucket_while_others_are_listed(rig, removal):
    """Bug 245. A segment is missing. One removed span was saved again. The other is listed, as is one that stays."""
    site = with_ledger_nodes(rig, "--seal-after", "10s", "--memory-cache", 0, disk_cache="0", latency="0", fail=0)
    key, node, began = site.team("acme"), site.at(3), time.time_ns()
    texts = [b"zqcanaryofthesavedspan", b"zqcanaryofthewaitingspan"]
    starts = [began - 3 * DAY, began - 2 * DAY, began + 600 * SECOND * (removal == "first retention")]
    if removal == "expiry":
        node.retain("acme", 30 * 86400)
    node.put(key, [span(n, 1, start=starts[n - 1]) for n in (2, 3)])
    site.flush()
    segment, path = site.largest_object()
    whole = path.read_bytes()
    for trace, (text, start) in enumerate(zip([*texts, b"finished"], starts, strict=True), 1):
        node.put(key, [span(trace + 10 * (trace < 3), 1, {"text": text}, start=start, end=start + SECOND)])
    node.put(key, [span(2, 1, {"text": texts[1]}, start=starts[1], end=starts[1] + SECOND)])
    site.kill(*range(6))
    assert call(site.store_port(), "DELETE", f"/live/{segment}").ok
    site.start(3, 4, 5, flags=HOLDING)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=3)
    assert node.count(key, end=str(starts[0] + 1)) == 1 and node.search(key).status == 503

    def left():
        return [path for text in texts for path in holding(site.dir, text[8:])]

    assert any(path.startswith("store0") for path in left())
    if removal == "expiry":
        node.retain("acme", 86400)
    elif removal == "first retention":
        # After a loss, what that expires is only hidden for a quarter of it.
        node.retain("acme", 240)
        time.sleep(60)
    else:
        for trace in 2, 11, 12:
            node.delete(key, trace)
    expect(wait(lambda: not left(), 150), f"their text is still in {left()}")
    assert call(site.store_port(), "PUT", f"/live/{segment}", body=whole).ok
    site.must("lost-and-found", "import", "acme", node=3)
    expect(wait(lambda: node.count(key, "finished") == 1, 90), "the span that was listed is gone")


@takes(30)
def test_a_node_of_an_earlier_release_is_not_taken_for_lost(rig):
    """Such a node does not answer through the bucket. A socket with its greeting stands in for it."""
    site = rig.site()
    site.serve(0, 1, 2)
    site.kill(1, 2)

    def greet(listener):
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as peer, contextlib.suppress(OSError):
                    peer.sendall(b"tidewrk\x02" + bytes(64))

    with socket.create_server(("127.0.0.1", site.peer_port(1))) as listener:
        background(greet, listener)
        time.sleep(3)
        tried = site.cli("accept-loss", "--yes", node=0)
        listener.shutdown(socket.SHUT_RDWR)
    expect(b"another release" in tried.stderr, f"accept-loss says: {tried.stdout + tried.stderr!r}")

"""What `accept-loss` does not save is listed, and the operator can import or discard it."""

import json
import shutil
import tarfile
import threading
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import pytest

from rig import background, expect, missed, takes, wait
from rig.client import call
from rig.otlp import DAY, NOW, SECOND, request, span
from rig.proxies import HOLD, StoreProxy

RECOVERY = Path(__file__).with_name("samples") / "recovery-v4.tar.xz"
START = 1_750_000_000 * SECOND
VOTING = ["--roles", "ledger"]
HOLDING = ["--roles", "ingest,search,compact"]


def version(number, text, start=START):
    """All versions of a span have the same end."""
    return span(number, number, {"text": text}, start=start + number)


def texts(api, key):
    reply = api.ask("POST", "/v1/search", key, {"fields": ["text"], "order": "oldest"})
    return [hit["fields"]["text"][0] for hit in reply.json["hits"]] if reply.ok else reply


def refuse_checkpoints(method, target):
    return (500, b"") if method == "PUT" and "checkpoints" in target else None


def listed(api, team):
    """A version is listed once for each time that it was written."""
    return sorted({(int(span["span_id"], 16), span["reason"]) for span in api.listed(team)})


@takes(45)
def test_a_refused_version_is_listed_and_stands_only_once_the_operator_names_it(rig):
    """Bug 193 with one machine of five lost. It is the writer, so the refused version is in another extent."""
    site = rig.site(seeds=5, flags=["--ledger-groups", 2], latency="0", fail=0)
    site.serve(*range(5))
    key = site.team("acme")
    site.put(key, [version(1, "old", NOW + DAY)])
    writer = max(range(5), key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))
    rest = [node for node in range(5) if node != writer]
    node = site.at(rest[0])
    site.flush()
    time.sleep(1)
    site.outage(True)
    node.put(key, [version(2, "right", NOW + 2 * DAY)])
    site.kill(writer)
    second = request([version(2, "refused", NOW + 2 * DAY), version(3, "beside", NOW + 2 * DAY)])
    reply = node.ask("POST", "/v1/traces", key, second, {"Tidewrack-Revision": "0"}, seconds=20)
    if reply.status != 412:
        missed(f"the second version got {reply}")
    site.kill(*rest)
    site.outage(False)
    site.start(*rest)
    time.sleep(4)
    site.must("accept-loss", "--yes", node=rest[0])
    expect(texts(node, key) == ["old", "right"], f"{texts(node, key)} stand")
    expect({number for number, _ in listed(node, "acme")} == {2, 3}, f"{listed(node, 'acme')} are listed")

    def found(*args):
        return site.cli("lost-and-found", *args, node=rest[0])

    expect(b"acme has" in site.must("status", node=rest[0]), "the status does not count them")
    refused = json.loads(found("list", "acme", "--json", "--span", f"{2:016x}").stdout.splitlines()[0])
    expect(b'"refused"' in found("show", "acme", refused["version"]).stdout, "its text can't be seen")
    expect(found("import", "acme").returncode == 1, "an import that left a span listed succeeded")
    expect(texts(node, key) == ["old", "right"], f"after an import of all, {texts(node, key)} stand")
    expect(listed(node, "acme") == [(2, "refused"), (3, "refused")], f"after it, {listed(node, 'acme')} are listed")
    expect(found("discard", "acme").returncode == 1 and listed(node, "acme"), "it is discarded without --yes")
    expect(found("import", "acme", "--reason", "refused").returncode == 1, "a reason alone replaced a version")
    expect(texts(node, key) == ["old", "right", "beside"], f"once their reason is named, {texts(node, key)} stand")
    assert found("import", "acme", "--trace", refused["trace_id"], "--span", refused["span_id"]).returncode == 0
    expect(texts(node, key) == ["old", "refused", "beside"], f"once it is named, {texts(node, key)} stand")
    expect(node.status("acme")["lost_and_found"] == 0, "the status still counts it")


@takes(45)
def test_no_try_of_a_refused_request_is_saved_after_a_loss(rig):
    """A gateway that is paused finds its extent sealed, and writes its requests again before they get their 412."""
    site = rig.site(flags=["--ledger-groups", 1, "--seal-after", "1s"], latency="0", fail=0)
    with closing(StoreProxy(site.spare_port, site.store_port())) as proxy:
        site.bucket = proxy.url("/live")
        site.serve(0, 1, 2)
        key, numbers = site.team("acme"), range(1, 9)
        site.flush()
        proxy.rule = refuse_checkpoints
        site.put(key, [version(number, "right") for number in numbers])
        time.sleep(3)
        statuses, paused = {}, threading.Event()

        def update(gateway, number):
            while not paused.is_set():
                text = f"{number} after {len(statuses)}"
                body = request([version(number, text)])
                statuses[text] = (
                    site.at(gateway).once("POST", "/v1/traces", key, body, {"Tidewrack-Revision": "0"}).status
                )

        for turn in range(45):
            if turn >= 3 and any(site.at(node).metric("tidewrack_write_retries_total") for node in range(3)):
                print(turn, "pauses")
                break
            gateway = turn % 3
            paused.clear()
            clients = [background(update, gateway, number) for number in numbers]
            time.sleep(0.3)
            site.pause(gateway)
            paused.set()
            time.sleep(3)
            site.resume(gateway)
            for client in clients:
                client.result()
            time.sleep(1)
        else:
            missed("no request was written twice")
        site.kill(0, 1, 2)
        for node in range(3):
            shutil.rmtree(site.folder(node) / "ledger")
        proxy.rule = lambda *_: None
        site.start(0, 1, 2)
        time.sleep(3)
        site.must("accept-loss", "--yes", node=0)
        standing = texts(site, key)
        expect(len(standing) == len(numbers), f"{standing} stand")
        expect(not [text for text in standing if statuses.get(text) == 412], f"refused versions stand: {standing}")


@takes(30)
@pytest.mark.parametrize("returning", [(0,), (0, 1)])
def test_a_resend_whose_seal_made_no_segment_undoes_no_later_update(rig, returning):
    site = rig.site(flags=["--ledger-groups", 1, "--seal-after", "1s"], latency="0", fail=0)
    with closing(StoreProxy(site.spare_port, site.store_port())) as proxy:
        site.bucket = proxy.url("/live")
        site.serve(0, 1, 2)
        key = site.team("acme")
        site.put(key, [version(1, "old")])
        site.flush()
        time.sleep(3)
        proxy.rule = refuse_checkpoints
        for text in "old", "new":
            site.put(key, [version(1, text)])
            time.sleep(3)
        site.kill(0, 1, 2)
        site.start(*returning)
        time.sleep(3)
        proxy.rule = lambda *_: None
        site.must("accept-loss", "--yes", node=0)
        expect(texts(site.at(0), key) == ["new"], f"{texts(site.at(0), key)} stand")


@takes(30)
@pytest.mark.parametrize("loss", ["first", "second"])
def test_a_deposed_leaders_log_hides_no_request_that_its_successor_committed(network, rig, loss):
    """The log ends with a resend. The next leader gave that number to an update, and committed the resend after it."""
    site, voters, holders = rig.site(latency="0", fail=0), {0, 1, 2}, {3, 4, 5}
    site.flags = ["--replicas", 3, "--ledger-groups", 1, "--seal-after", "10min"]
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.bucket = proxy.url("/live")
    for node in voters:
        site.start(node, flags=VOTING, under=network.machine(node))
    site.start(*holders, flags=HOLDING)
    assert site.ready(*voters, *holders)
    key, trace = site.team("acme"), b"a resent request"
    resent = [span(int.from_bytes(trace), 1, {"text": "resent"}, start=START)]
    site.put(key, resent)
    site.flush()
    proxy.rule = refuse_checkpoints
    if loss == "second":
        site.must("accept-loss", "--yes", node=0)
    for node in holders:
        site.at(node).put(key, [version(2, "old")])
    gateway, _, writer = sorted(holders, key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))

    def logged(node):
        return sum(path.read_bytes().count(trace) for path in (site.folder(node) / "ledger").iterdir())

    before = {node: logged(node) for node in voters}
    network.drop((one, "127.0.0.1", site.peer_port(other)) for one in voters for other in voters - {one})
    resend = background(site.at(gateway).post, key, resent)
    if not wait(lambda: any(logged(node) > before[node] for node in voters), 1, 0.005):
        missed("no leader logged the resend")
    site.pause(gateway)
    deposed = max(voters, key=lambda node: logged(node) - before[node])
    site.kill(deposed)
    network.heal()
    site.at(writer).put(key, [version(2, "updated"), version(3, "new")])
    site.resume(gateway)
    if not resend.result().ok:
        missed(f"the resend got {resend.result()}")
    site.kill(*voters - {deposed})
    proxy.rule = lambda *_: None
    site.start(deposed, flags=VOTING)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=writer)
    standing, aside = texts(site.at(writer), key), listed(site.at(writer), "acme")
    expect(standing == ["resent", "updated", "new"], f"{standing} stand, and {aside} are listed")


def with_a_missing_segment(rig, *unsealed):
    """Spans 1 and 2 are sealed, and their segment is lost with the ledger's nodes."""
    site = rig.site(flags=["--replicas", 3, "--memory-cache", 0], disk_cache="0", latency="0", fail=0)
    site.start(0, 1, 2, flags=VOTING)
    site.start(3, 4, 5, flags=HOLDING)
    assert site.ready(*range(6))
    time.sleep(3)
    key, node = site.team("acme"), site.at(3)
    node.put(key, [version(1, "sealed", NOW - 2 * DAY), version(2, "sealed", NOW)])
    site.flush()
    _, path = site.largest_object()
    site.pause("store0")
    for spans in unsealed:
        node.put(key, spans)
    site.kill(*range(6), "store0")
    path.unlink()
    site.start_store()
    site.start(3, 4, 5, flags=HOLDING)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=3)
    return site, key


@takes(45)
def test_a_listed_span_is_backed_up_unless_it_is_discarded_and_is_saved_after_a_restore(rig):
    site, key = with_a_missing_segment(rig, [version(3, "kept", NOW - 2 * DAY - 2), version(4, "other", NOW - 2)])
    node, backup = site.at(3), site.store_url("backup")
    expect(listed(node, "acme") == [(3, "unchecked"), (4, "unchecked")], f"{listed(node, 'acme')} are listed")
    site.must("lost-and-found", "discard", "acme", "--trace", f"{4:032x}", "--yes", node=3)
    site.cli("flush", "--retry-for", "1s", node=3)
    site.must("backup", "--store-url", site.bucket, "--to", backup, "--without-damaged")
    site.kill(3, 4, 5)
    site.wipe(*range(6))
    site.must("restore", "--store-url", backup, "--without-damaged", "--yes")
    site.serve(0, 1, 2, bucket=backup)
    expect(texts(site, key) == ["kept"] and not site.listed("acme"), f"the restored team has {texts(site, key)}")


def recovery_site(rig):
    """A data folder is bound to its node's address, so the ports are fixed."""
    rig.lane = replace(rig.lane, port=22500)
    flags = ["--ledger-groups", 1, "--seal-after", "10min", "--memory-cache", 0]
    return rig.site(seeds=1, latency="0", fail=0, disk_cache="0", flags=flags)


def write_recovery_sample(rig, binary):
    """How `RECOVERY` was made, with a build of 0.2.0: a node that was killed while it saved strays again.

    Each team has span 1 sealed, and has lost the commits of an update of it and of two new spans. The segment of
    `left-out` is missing, so its update is left out. That of `waiting` does not answer, so only its last span is saved.
    """
    site, keys, segments = recovery_site(rig), {}, {}
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, binary=binary, bucket=proxy.url("/live"))
    for team in "left-out", "waiting":
        keys[team], before = site.team(team), site.objects(containing="data/")
        site.put(keys[team], [version(1, "sealed")])
        site.flush()
        segments[team] = min(site.objects(containing="data/").keys() - before.keys(), key=lambda name: name[-32:])
    proxy.rule = lambda method, target: HOLD if method == "PUT" and "checkpoints" in target else None
    for key in keys.values():
        for number, text in (2, "second"), (1, "updated"), (3, "third"):
            site.put(key, [version(number, text, START + DAY * (number > 1))])
    site.kill(0)
    shutil.rmtree(site.folder(0) / "ledger")
    shutil.copy(site.objects()[segments["left-out"]], site.dir / "segment")
    assert call(site.store_port(), "DELETE", f"/live/{segments['left-out']}").ok
    proxy.rule = lambda _, target: HOLD if segments["waiting"] in target else None
    site.start(0, binary=binary, bucket=proxy.url("/live"))
    time.sleep(3)
    assert b"hold 6 batches" in site.must("accept-loss", "--yes", node=0)
    assert site.count(keys["left-out"], start=str(START + DAY)) == 2
    assert site.search(keys["left-out"]).status == 503
    assert "being repaired" in site.search(keys["waiting"]).data.decode()
    time.sleep(6)
    site.kill(0)
    (site.dir / "about.json").write_text(json.dumps({"keys": keys, "segment": segments["left-out"]}))
    with tarfile.open(RECOVERY, "w:xz") as archive:
        for name in ("about.json", "segment", "n0", "store0/live"):
            archive.add(site.dir / name, name)


@takes(25)
@pytest.mark.parametrize("ledger", ["kept", "lost"])
def test_an_unfinished_recovery_of_format_4_opens_whole(network, rig, ledger):
    """The node replays that release's commands from its log, or else loses that too and goes on from its checkpoint."""
    site = recovery_site(rig)
    site.kill("store0")
    shutil.unpack_archive(RECOVERY, site.dir)
    about = json.loads((site.dir / "about.json").read_text())
    site.start_store()
    if ledger == "lost":
        shutil.rmtree(site.folder(0) / "ledger")
        site.start(0)
        time.sleep(3)
        site.must("accept-loss", "--yes", node=0)
    else:
        site.serve(0)
    waiting, left_out = about["keys"]["waiting"], about["keys"]["left-out"]
    whole = ["updated", "second", "third"]
    expect(texts(site, waiting) == whole and not site.listed("waiting"), f"one team has {texts(site, waiting)}")
    expect(listed(site, "left-out") == [(1, "unchecked")], f"the other lists {listed(site, 'left-out')}")
    expect(site.count(left_out, start=str(START + DAY)) == 2, "its other spans are gone")
    assert call(site.store_port(), "PUT", f"/live/{about['segment']}", body=(site.dir / "segment").read_bytes()).ok
    expect(texts(site, left_out) == whole, f"with its segment it has {texts(site, left_out)}")
    site.flush()
    expect(wait(lambda: site.metric("tidewrack_journal_bytes") == 0, 60), "the journal keeps the strays")

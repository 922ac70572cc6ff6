"""`accept-loss` judges a span by the retention that it was saved under, and by every later one."""

import shutil
import time

import pytest

from rig import expect, missed, takes, wait
from rig.otlp import DAY, NOW, SECOND, request, span
from test_lost_and_found import HOLDING, VOTING, listed, texts, version

OLD = NOW - 2 * DAY
A_DAY = DAY // SECOND


def three_nodes(rig):
    site = rig.site(flags=["--ledger-groups", 1], latency="0", fail=0)
    site.serve(0, 1, 2)
    return site, site.team("acme")


def go_on_with_node_0(site, loses_its_ledger=False):
    time.sleep(0.5)
    site.kill(0, 1, 2)
    if loses_its_ledger:
        shutil.rmtree(site.folder(0) / "ledger")
    site.outage(False)
    site.start(0)
    time.sleep(3)
    return site.must("accept-loss", "--yes", node=0)


@takes(30)
def test_what_expired_before_a_longer_retention_stays_expired(rig):
    site, key = three_nodes(rig)
    site.flush()
    site.outage(True)
    later_end = span(2, 2, {"text": "expired"}, start=OLD + 2, end=NOW)
    site.put(key, [version(1, "expired", OLD), later_end, version(5, "young", NOW + DAY)])
    note = {"trace_id": f"{5:032x}", "name": "verdict", "value": "expired"}
    assert site.ask("POST", "/v1/annotations", key, {"annotations": [note]}).ok

    def annotations():
        return site.ask("GET", "/v1/annotations", key).json["annotations"]

    site.retain("acme", 1)
    assert wait(lambda: not annotations(), 30)
    assert site.post(key, [version(3, "rejected", OLD)]).ok
    site.retain("acme", None)
    site.put(key, [version(2, "sent again", OLD)])
    go_on_with_node_0(site)
    expect(texts(site, key) == ["sent again", "young"], f"{texts(site, key)} stand")
    expect(
        not annotations() and not site.listed("acme"), f"{annotations()} stand, and {site.listed('acme')} are listed"
    )


@takes(30)
def test_a_lost_longer_retention_keeps_what_was_saved_under_it(rig):
    site, key = three_nodes(rig)
    site.retain("acme", A_DAY)
    site.flush()
    site.outage(True)
    assert site.post(key, [version(1, "rejected", OLD)]).ok
    site.retain("acme", 30 * A_DAY)
    site.put(key, [version(2, "backfill", OLD)])
    report = go_on_with_node_0(site, loses_its_ledger=True)
    expect(texts(site, key) == ["backfill"], f"{texts(site, key)} stand, and {listed(site, 'acme')} are listed")
    expect(site.status("acme")["retention_seconds"] == 30 * A_DAY and b"saved under: acme" in report, report)


@takes(30)
def test_what_a_lost_retention_expired_or_rejected_does_not_displace_what_was_sent_again(rig):
    site, key = three_nodes(rig)
    site.flush()
    site.outage(True)

    def send(text, end, numbers):
        spans = [span(number, number, {"text": text}, start=OLD + number, end=NOW + end) for number in numbers]
        assert site.ask("POST", "/v1/traces", key, request(spans), {"Tidewrack-Revision": "0"}).ok

    send("expired", 2, [1, 2])
    site.retain("acme", A_DAY)
    send("rejected", 3, [1])
    site.retain("acme", None)
    send("acknowledged", 1, [1, 2])
    go_on_with_node_0(site, loses_its_ledger=True)
    expect(texts(site, key) == ["acknowledged"] * 2, f"{texts(site, key)} stand")


@takes(30)
def test_a_lost_longer_retention_is_not_taken_on_if_it_was_shortened_again(rig):
    site, key = three_nodes(rig)
    site.retain("acme", A_DAY)
    site.flush()
    site.outage(True)
    site.retain("acme", None)
    site.put(key, [version(1, "expired", OLD)])
    site.retain("acme", A_DAY)
    site.put(key, [version(2, "young", NOW)])
    go_on_with_node_0(site, loses_its_ledger=True)
    got = texts(site, key), site.status("acme")["retention_seconds"]
    expect(got == (["young"], A_DAY), f"the spans and the retention are {got}")


@takes(45)
def test_a_lost_longer_retention_revives_no_flushed_span(rig):
    site, key = three_nodes(rig)
    site.retain("acme", A_DAY)
    expires = time.time_ns() + 10 * SECOND
    site.put(key, [version(1, "expired", expires - DAY), version(2, "flushed", NOW)])
    site.flush()
    site.outage(True)
    time.sleep(max(0, expires - time.time_ns()) / SECOND + 11)  # A cutoff may be behind by 10 s.
    site.retain("acme", None)
    site.put(key, [version(3, "later", NOW)])
    go_on_with_node_0(site, loses_its_ledger=True)
    expect(texts(site, key) == ["flushed", "later"], f"{texts(site, key)} stand")


@takes(45)
@pytest.mark.parametrize(("log", "later"), [("old", ["later"]), ("lost", ["later"]), ("lost", [])])
def test_a_lost_longer_retention_keeps_the_spans_that_have_aged_since(rig, log, later):
    """No request is past the old retention when it is sent. The remaining voter, if any, was down at the change."""
    site = rig.site(flags=["--replicas", 3, "--ledger-groups", 1], latency="0", fail=0)
    site.start(0, 1, 2, flags=VOTING)
    site.start(3, 4, 5, flags=HOLDING)
    assert site.ready(*range(6))
    node = site.at(3)
    key, other = node.teams(2)
    node.retain("t0", A_DAY)
    expires = time.time_ns() + 20 * SECOND
    node.put(key, [version(1, "flushed", expires - DAY)])
    node.flush()
    site.outage(True)
    for team in key, other:
        node.put(team, [version(2, "first", NOW)])
        node.put(team, [version(2, "logged", NOW)])
    time.sleep(0.5)
    site.kill(0)
    node.retain("t0", None)
    for text in later:
        node.put(key, [version(3, text, NOW)])
    if texts(node, key) != ["flushed", "logged", *later]:
        missed("the first span expired before the retention was lifted")
    site.kill(1, 2)
    time.sleep(max(0, expires - time.time_ns()) / SECOND)
    site.outage(False)
    if log == "old":
        site.start(0, flags=VOTING)
        time.sleep(3)
    site.must("accept-loss", "--yes", node=3)
    expect(node.status("t0")["retention_seconds"] is None, "the short retention is back")
    node.flush()
    expect(texts(node, key) == ["flushed", "logged", *later], f"{texts(node, key)} stand")
    expect(texts(node, other) == ["logged"], f"the group's other team has {texts(node, other)}")


@takes(25)
def test_a_longer_retention_is_in_the_bucket_when_it_returns(rig):
    site = rig.single(flags=["--ledger-groups", 1], latency="100", fail=0)
    site.team("acme")
    site.retain("acme", A_DAY)
    site.flush()
    site.retain("acme", None)
    site.kill(0)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(1, seeds=[1])
    expect(site.at(1).status("acme")["retention_seconds"] is None, "the short retention is back")

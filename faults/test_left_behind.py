"""What only one node still has, after a loss or a stop of the others, is saved, and expires like all else."""

import os
import re
import time
from contextlib import closing

import pytest

from rig import expect, missed, takes, wait
from rig.files import flip_bit, holding, matches
from rig.otlp import request, span
from rig.proxies import StoreProxy
from test_lost_and_found import HOLDING, START, VOTING, listed, texts, version

FOUR_HOLDERS = range(3, 7)
FRAGMENT = rb"(?s)\xf7TW\xc1(.{16})(.{4})"
"""The start of a record in a journal, with its stream and index. Its content is compressed."""


def new_site(rig, *flags):
    return rig.site(flags=["--replicas", 3, "--ledger-groups", 1, *flags], latency="0", fail=0)


def apart(site, holders):
    """Three voters that hold no spans, and a team."""
    site.start(0, 1, 2, flags=VOTING)
    site.start(*holders, flags=HOLDING)
    assert site.ready(0, 1, 2, *holders)
    # Until every node has the whole roster, a voter may be made a holder.
    time.sleep(3)
    key = site.team("acme")
    site.flush()
    return site, key


def streams(site, node):
    return {stream for found in matches(site.folder(node) / "journal", FRAGMENT).values() for stream, _ in found}


def rot(site, node, index):
    for path in (site.folder(node) / "journal").iterdir():
        for fragment in re.finditer(FRAGMENT, path.read_bytes()):
            if int.from_bytes(fragment[2], "little") == index:
                return flip_bit(path, fragment.start() + 45)
    raise AssertionError(f"the journal has no record {index}")


def refuse_seals(method, target):
    """Until `accept-loss`. An object's name is its team and then its job, whose high bits are 0 only before that."""
    is_early = target.rpartition("/")[2][8:16] == "0" * 8
    return (403, b"") if method == "PUT" and "/data/" in target and is_early else None


@takes(40)
@pytest.mark.parametrize("alone", [False, True])
def test_a_version_that_lost_to_a_lost_one_stands_if_it_is_not_sealed(rig, alone):
    site = new_site(rig)
    with closing(StoreProxy(site.spare_port, site.store_port())) as proxy:
        site.bucket = proxy.url("/live")
        _, key = apart(site, FOUR_HOLDERS)
        proxy.rule = refuse_seals
        lose_the_winner(site, key, alone)


@takes(40)
@pytest.mark.parametrize("alone", [False, True])
def test_a_version_that_lost_to_a_lost_one_stands(rig, alone):
    lose_the_winner(*apart(new_site(rig), FOUR_HOLDERS), alone)


@takes(45)
def test_a_version_that_lost_stands_if_the_winner_is_lost_after_its_seal(rig):
    site, key = apart(new_site(rig, "--seal-after", "20s"), range(3, 6))
    site.put(key, [version(2, "beside")])
    time.sleep(11)
    # So large a span has an extent of its own, which is sealed later.
    site.put(key, [span(1, 1, {"text": "finished", "more": "x " * 10**6}, start=START, end=START + 2000)])
    site.put(key, [span(1, 1, {"text": "running"}, start=START, end=START + 1000)])
    assert wait(lambda: site.status("acme")["segments"], 30)
    site.kill(3, 4, 5)
    site.start(6, flags=HOLDING)
    time.sleep(3)
    if b"Gave up 0" in site.must("accept-loss", "--yes", node=0):
        missed("the winner was sealed too")
    expect(site.count(key, "running") == 1 or listed(site, "acme"), "the running version is gone")


def lose_the_winner(site, key, alone):
    nodes = FOUR_HOLDERS
    site.outage(True)
    trace, other = os.urandom(16), os.urandom(16)
    finished, running = (
        span(int.from_bytes(trace), 1, {"text": text}, start=START, end=START + length)
        for text, length in (("finished", 2000), ("running", 1000))
    )
    site.put(key, [finished])
    assert wait(lambda: sum(bool(streams(site, node)) for node in nodes) == 3, 30)
    first = [node for node in nodes if streams(site, node)]
    (remaining,) = set(nodes) - set(first)
    site.kill(first[0])
    assert wait(lambda: not all(node["up"] for node in site.admin("GET", "/status")["nodes"]), 30)
    time.sleep(3)
    beside = span(int.from_bytes(other), 2, {"text": "beside"}, start=START + 1)
    for spans in [[running], [beside]] if alone else [[running, beside]]:
        site.put(key, spans)
    site.put(key, [version(3, "replaced")])
    site.put(key, [version(3, "last")])
    assert wait(lambda: streams(site, remaining), 30)
    time.sleep(1)
    site.kill(*first[1:])
    site.outage(False)
    # Time for a seal, which would drop the running version.
    time.sleep(8)
    site.must("accept-loss", "--yes", node=0)
    expect(texts(site, key) == ["running", "beside", "last"], f"{texts(site, key)} stand")
    expect(not listed(site, "acme"), f"{listed(site, 'acme')} are listed")


@takes(35)
def test_annotations_behind_a_rotten_record_are_listed_and_expire(rig):
    nodes = range(3, 6)
    site, key = apart(new_site(rig), nodes)
    site.outage(True)
    for _ in range(10):
        note = {"trace_id": os.urandom(16).hex(), "name": "secret", "value": 1, "comment": f"why{os.urandom(8).hex()}"}
        assert site.ask("POST", "/v1/annotations", key, {"annotations": [note]}).ok
    time.sleep(1)
    holders = [node for node in nodes if streams(site, node)]
    remaining = min(holders, key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))
    site.kill(*set(range(6)) - {remaining})
    site.outage(False)
    # They all share their name with the first.
    rot(site, remaining, 0)
    site.must("accept-loss", "--yes", node=remaining)
    node = site.at(remaining)
    found = node.listed("acme")
    expect([note["reason"] for note in found] == 9 * ["unreadable"], f"{found} are listed")
    shown = site.cli("lost-and-found", "show", "acme", found[0]["version"], node=remaining)
    expect(b'"why' in shown.stdout, f"`show` gives {shown}")
    node.retain("acme", 1)
    expect(wait(lambda: not node.status("acme")["lost_and_found"], 90), "they outlive the retention")


@takes(25)
def test_the_request_log_keeps_what_the_last_node_to_stop_could_not_save(rig):
    site = rig.quick_cluster()
    key, log = site.team("acme"), site.team("log")
    site.admin("PUT", "/log", {"team": "log"})
    assert site.at(0).admin("GET", "/log")["team"] == "log" and site.at(0).count(key) == 0
    site.stop(1, 2)
    site.at(0).search(key, q=f"farewell {key}")
    site.stop(0)
    assert not holding(site.folder(0), key.encode())
    site.serve(0, 1, 2)
    expect(wait(lambda: site.count(log, "farewell @tidewrack.team:=acme") == 1, 30), "the log lacks the last request")


@takes(25)
def test_a_stop_leaves_no_query_on_the_disk_once_the_log_is_off(rig):
    site = rig.quick_cluster()
    key, _ = site.team("acme"), site.team("log")
    for team in "log", None:
        site.admin("PUT", "/log", {"team": team})
    assert site.at(0).admin("GET", "/log").get("team") is None and site.at(0).count(key) == 0
    site.stop(1, 2)
    site.at(0).search(key, q="farewell")
    site.stop(0)
    expect(not holding(site.folder(0), b"farewell"), "the data folder has the query")


@takes(40)
def test_a_resend_is_sealed_while_all_holders_of_another_extent_are_down(rig):
    site, key = apart(new_site(rig, "--seal-after", "3s"), range(3, 6))
    site.outage(True)
    site.put(key, [version(1, "doomed")])
    site.kill(3, 4, 5)
    site.outage(False)
    site.start(6, 7, 8, flags=HOLDING)
    assert site.ready(6, 7, 8)
    assert wait(lambda: site.ask("POST", "/v1/traces", key, request([version(2, "later")])).ok, 60)
    site.put(key, [version(2, "later")])

    def is_sealed():
        return site.admin("GET", "/status")["teams"]["acme"]["segments"]

    expect(wait(is_sealed, 30), "the later span is not in the bucket")

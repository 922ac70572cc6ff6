"""What only one node still has, after a loss or a stop of the others, is saved, and expires like all else."""

import os
import time

import pytest

from rig import expect, missed, takes, wait
from rig.files import flip_bit, holding
from rig.otlp import span
from test_lost_and_found import HOLDING, START, VOTING, listed, texts, version


def apart(rig, holders):
    """Three voters that hold no spans, and a team."""
    site = rig.site(flags=["--replicas", 3, "--ledger-groups", 1], latency="0", fail=0)
    site.start(0, 1, 2, flags=VOTING)
    site.start(*holders, flags=HOLDING)
    assert site.ready(0, 1, 2, *holders)
    key = site.team("acme")
    site.flush()
    return site, key


def holders_of(site, nodes, text):
    return [node for node in nodes if holding(site.folder(node) / "journal", text)]


@takes(40)
@pytest.mark.parametrize("alone", [False, True])
def test_a_version_that_lost_to_a_lost_one_stands(rig, alone):
    nodes = range(3, 7)
    site, key = apart(rig, nodes)
    site.outage(True)
    trace, other = os.urandom(16), os.urandom(16)
    finished, running = (
        span(int.from_bytes(trace), 1, {"text": text}, start=START, end=START + length)
        for text, length in (("finished", 2000), ("running", 1000))
    )
    site.put(key, [finished])
    if not wait(lambda: len(holders_of(site, nodes, trace)) == 3, 5):
        missed("the finished version has not three holders")
    first = holders_of(site, nodes, trace)
    (remaining,) = set(nodes) - set(first)
    site.kill(first[0])
    assert wait(lambda: not all(node["up"] for node in site.admin("GET", "/status")["nodes"]), 30)
    time.sleep(3)
    beside = span(int.from_bytes(other), 2, {"text": "beside"}, start=START + 1)
    for spans in [[running], [beside]] if alone else [[running, beside]]:
        site.put(key, spans)
    site.put(key, [version(3, "replaced")])
    site.put(key, [version(3, "last")])
    if not wait(lambda: holders_of(site, [remaining], other), 5):
        missed("the remaining node lacks the running version")
    time.sleep(1)
    site.kill(*first[1:])
    site.outage(False)
    # Time for a seal, which would drop the running version.
    time.sleep(8)
    site.must("accept-loss", "--yes", node=0)
    expect(texts(site, key) == ["running", "beside", "last"], f"{texts(site, key)} stand")
    expect(not listed(site, "acme"), f"{listed(site, 'acme')} are listed")


@takes(35)
def test_annotations_that_are_kept_raw_expire(rig):
    nodes = range(3, 6)
    site, key = apart(rig, nodes)
    site.outage(True)
    traces = [os.urandom(16) for _ in range(10)]
    for trace in traces:
        note = {"trace_id": trace.hex(), "name": "secret", "value": os.urandom(20).hex()}
        assert site.ask("POST", "/v1/annotations", key, {"annotations": [note]}).ok
    time.sleep(1)
    remaining = min(nodes, key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))
    site.kill(*set(range(6)) - {remaining})
    site.outage(False)
    journal = site.folder(remaining) / "journal"
    for name in holding(journal, traces[2]):
        flip_bit(journal / name, (journal / name).read_bytes().index(traces[2]))
    site.must("accept-loss", "--yes", node=remaining)
    node = site.at(remaining)

    def raw():
        return node.admin("GET", "/teams/acme/lost-and-found")["unreadable"]

    if not raw():
        missed("nothing was kept raw")
    node.retain("acme", 1)
    expect(wait(lambda: not raw(), 90), f"{raw()} outlive the retention")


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

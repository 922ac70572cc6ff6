"""Bug 270: `accept-loss` keeps a request whose receipt went to nodes without the `ingest` role, or would have.

A request whose extent can't take its receipt gets a 503. Its new span must be saved all the same, and its update be
saved or listed.
"""

import time

from rig import background, expect, missed, takes, wait
from rig.files import holding
from rig.otlp import DAY, NOW, span
from rig.timing import now, sleep_until

HOLDING = ["--roles", "ingest,search,compact"]
CANARY = b"zqcanaryhgdupmbvjxkw"


def expect_kept(site, key, reply, team="acme"):
    """The update is span 1, and the new span has the word `fresh`."""
    assert reply.ok or reply.status == 503, reply
    node = site.at(4)
    expect(node.count(key, "fresh") == 1, f"the request got {reply.status}, and its new span is gone")
    is_saved = node.count(key, "first") == 0
    listed = [int(span["span_id"], 16) for span in node.listed(team)]
    expect(is_saved or 1 in listed, f"the request got {reply.status}, and its update is neither saved nor listed")
    return is_saved


@takes(45)
def test_an_acknowledged_request_survives_the_loss_of_a_fill_in_that_had_its_receipt(rig):
    """Bug 270. A ledger node fills in for node 5. Node 4 takes the request, and crashes before the receipt."""
    site = rig.site(flags=["--replicas", 3, "--seal-after", "10min"], latency="0", fail=0)
    site.start(0, 1, 2, flags=["--roles", "ledger"])
    site.start(3, 4, 5, flags=HOLDING)
    assert site.ready(*range(6))
    time.sleep(3)
    key, node = site.team("acme"), site.at(3)
    site.flush()
    site.kill(5)
    time.sleep(4)
    node.put(key, [span(2, 2)])
    site.flush()
    time.sleep(1)
    site.admin("POST", "/teams/acme/keys", {"scope": "full"})
    site.flush()
    # No checkpoint is to list the extent.
    site.outage(True)
    first, second = (span(1, 1, fields, start=NOW + DAY) for fields in ({"c": "first"}, {"c": CANARY}))
    # So few that the journal does not compress the request.
    fresh = span(100, 100, {"text": "fresh"}, start=NOW + DAY)
    node.put(key, [first])
    time.sleep(0.2)
    site.pause(0, 1, 2)
    sent = background(node.post, key, [second, fresh])
    time.sleep(0.15)
    site.kill(4)
    site.resume(0, 1, 2)
    sent.result()
    site.start(4, 5, flags=HOLDING)
    site.ready(4, 5, seconds=10)
    time.sleep(2)
    site.kill(0, 1, 2, 3)
    site.wipe(0, 1, 2, 3)
    if not holding(site.folder(4), CANARY[8:]):
        missed("node 4 crashed before it had the request")
    site.outage(False)
    time.sleep(2)
    site.must("accept-loss", "--yes", node=4)
    expect_kept(site, key, sent.result())


@takes(50)
def test_an_acknowledged_request_survives_though_only_fill_ins_had_its_receipt(rig):
    """Node 5 is down, and nodes 3 and 4 take the request and crash before the receipt. Node 6 is its gateway."""
    site = rig.site(flags=["--replicas", 3, "--seal-after", "10min"], latency="0", fail=0)
    site.start(0, 1, 2, flags=["--roles", "ledger"])
    site.start(3, 4, 5, flags=HOLDING)
    site.start(6, flags=["--roles", "search"])
    assert site.ready(*range(7))
    time.sleep(3)
    key, gateway = site.team("acme"), site.at(6)
    first, second = (span(1, 1, {"text": text}, start=NOW + DAY) for text in ("first", "second"))
    site.kill(5)
    time.sleep(4)
    gateway.put(key, [span(2, 2)])
    site.flush()
    site.outage(True)
    gateway.put(key, [first])
    time.sleep(0.2)
    site.pause(0, 1, 2)
    sent = background(gateway.post, key, [second, span(100, 100, {"text": "fresh"}, start=NOW + DAY)])
    time.sleep(0.15)
    site.kill(3, 4)
    site.resume(0, 1, 2)
    sent.result()
    site.start(3, 4, 5, flags=HOLDING)
    site.ready(3, 4, 5, seconds=10)
    time.sleep(2)
    site.kill(0, 1, 2, 6)
    site.wipe(0, 1, 2, 6)
    site.outage(False)
    time.sleep(2)
    site.must("accept-loss", "--yes", node=4)
    is_saved = expect_kept(site, key, sent.result())
    expect(is_saved or not sent.result().ok, "an acknowledged update is not saved, though all of its holders are whole")


@takes(60)
def test_an_acknowledged_request_survives_though_its_gateway_took_a_holder_for_down(rig):
    """The gateway, node 6, misses node 3's return. All holders take the request, and crash before the receipt."""
    site = rig.site(flags=["--replicas", 3, "--seal-after", "10min"], latency="0", fail=0)
    site.start(0, 1, 2, flags=["--roles", "ledger"])
    site.start(3, 4, 5, flags=HOLDING)
    site.start(6, flags=["--roles", "search"])
    assert site.ready(*range(7))
    time.sleep(5)
    gateway = site.at(6)
    # Node 3 must not be the team's writer, or the gateway would turn to one that has no extent open yet.
    for team in map(str, range(30)):
        key, before = site.team(team), site.at(3).metric("tidewrack_tail_bytes")
        gateway.put(key, [span(2, 2)])
        if site.at(3).metric("tidewrack_tail_bytes") == before:
            break
    first, second = (span(1, 1, fields, start=NOW + DAY) for fields in ({"c": "first"}, {"c": CANARY}))
    site.flush()
    time.sleep(1)
    site.pause(3)
    time.sleep(6)
    site.pause(6)
    site.resume(3)
    time.sleep(2.2)
    # No checkpoint is to list the extent.
    site.outage(True)
    site.at(3).put(key, [first])
    time.sleep(0.2)
    site.pause(0, 1, 2)
    site.resume(6)
    time.sleep(0.1)
    began = now()
    sent = background(gateway.post, key, [second, span(100, 100, {"text": "fresh"}, start=NOW + DAY)])
    is_held = wait(lambda: all(holding(site.folder(node) / "journal", CANARY[8:]) for node in (3, 4, 5)), 3, 0.02)
    sleep_until(began + 0.25)
    site.pause(3, 4, 5)
    site.resume(0, 1, 2)
    time.sleep(0.15)
    # The receipt waits until the holders are listed as down, so that fill-ins take it, but not until it times out.
    site.pause(6)
    site.kill(3, 4, 5)
    sleep_until(began + 4.45)
    site.resume(6)
    sent.result()
    if not is_held:
        missed("a holder crashed before it had the request")
    site.start(3, 4, 5, flags=HOLDING)
    site.ready(3, 4, 5, seconds=10)
    time.sleep(3)
    site.kill(0, 1, 2, 6)
    site.wipe(0, 1, 2, 6)
    site.outage(False)
    time.sleep(2)
    site.must("accept-loss", "--yes", node=4)
    is_saved = expect_kept(site, key, sent.result(), team)
    expect(is_saved or not sent.result().ok, "an acknowledged update is not saved, though all of its holders are whole")

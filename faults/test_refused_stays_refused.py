"""No recovery saves a request that its client was told had changed nothing."""

import shutil
import time

from rig import background, expect, missed, takes, wait
from rig.api import ADMIN
from rig.otlp import request, span
from test_lost_and_found import HOLDING, START, VOTING, listed, texts, version

STALE = {"Tidewrack-Revision": "0"}
NEW_TRACE = b"a refused trace."
# Another version of span 1, a later end for span 2, and a new span.
REFUSED = request(
    [
        version(1, "refused"),
        span(2, 2, {"text": "refused"}, start=START + 2, end=START + 5000),
        span(int.from_bytes(NEW_TRACE), 3, {"text": "refused"}, start=START + 3),
    ]
)


@takes(30)
def test_a_holder_that_lacks_a_refusal_does_not_save_its_request(rig):
    site = rig.site(flags=["--replicas", 3, "--ledger-groups", 1], latency="0", fail=0)
    site.start(0, 1, 2, flags=VOTING)
    site.start(3, 4, 5, flags=HOLDING)
    assert site.ready(*range(6))
    time.sleep(3)  # Heartbeats bring each node the whole roster.
    key = site.team("acme")
    site.put(key, [version(1, "right"), version(2, "right")])
    site.flush()
    for node in 3, 4, 5:
        assert site.at(node).ask("POST", "/v1/traces", key, request([version(1 + node, "guarded")]), STALE).ok
    time.sleep(1)
    if any((site.folder(node) / "journal").exists() for node in (0, 1, 2)):
        missed("a writer did not know of all holders yet, and chose a voter")
    remaining, _, writer = sorted((3, 4, 5), key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))

    def journal():
        return [path.read_bytes() for path in sorted((site.folder(remaining) / "journal").iterdir())]

    before = journal()
    site.pause(0, 1, 2)
    reply = background(site.at(writer).once, "POST", "/v1/traces", key, REFUSED, STALE)
    wait(lambda: journal() != before, 1, 0.02)
    time.sleep(0.3)
    site.kill(remaining)
    site.resume(0, 1, 2)
    if reply.result().status != 412:
        missed(f"the request got {reply.result()}")
    site.kill(*set(range(6)) - {remaining})
    site.start(remaining, flags=HOLDING)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=remaining)
    node = site.at(remaining)
    expect(texts(node, key) == ["right"] * 2 + ["guarded"] * 3, f"{texts(node, key)} stand")
    if not listed(node, "acme"):
        missed("the remaining node did not have the request")
    expect(listed(node, "acme") == [(number, "refused") for number in (1, 2, 3)], f"{listed(node, 'acme')} are listed")


@takes(20)
def test_an_import_of_all_leaves_out_what_got_a_412_or_a_401(rig):
    """The revocation is lost too."""
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    key, leaked = site.team("acme"), site.admin("POST", "/teams/acme/keys", {"scope": "full"})
    site.flush()
    site.outage(True)
    site.put(leaked["api_key"], [version(1, "right"), version(2, "right")])
    assert site.ask("POST", "/v1/traces", key, REFUSED, STALE).status == 412
    assert site.once("DELETE", f"/v1/admin/teams/acme/keys/{leaked['id']}", ADMIN).status == 503
    assert site.post(leaked["api_key"], [version(4, "revoked")]).status == 401
    lose_the_ledger(site)
    expect(texts(site, key) == ["right"] * 2, f"{texts(site, key)} stand")
    code = site.cli("lost-and-found", "import", "acme", node=0).returncode
    expect((code, texts(site, key)) == (1, ["right"] * 2), f"it exited with {code}, and {texts(site, key)} stand")


@takes(20)
def test_listed_spans_are_backed_up_and_can_be_imported_or_discarded_after_a_restore(rig):
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    key, backup = site.team("acme"), site.store_url("backup")
    site.flush()
    site.outage(True)
    site.put(key, [version(1, "right"), version(2, "right")])
    assert site.ask("POST", "/v1/traces", key, REFUSED, STALE).status == 412
    lose_the_ledger(site)
    site.must("backup", "--store-url", site.bucket, "--to", backup, node=0)
    site.kill(0)
    site.wipe(0)
    site.empty_bucket()
    site.must("restore", "--store-url", backup, "--yes")
    site.serve(0, bucket=backup)
    expect(texts(site, key) == ["right"] * 2, f"the restored team has {texts(site, key)}")
    expect(listed(site, "acme") == [(number, "refused") for number in (1, 2, 3)], f"it lists {listed(site, 'acme')}")
    site.must("lost-and-found", "discard", "acme", "--trace", f"{2:032x}", "--yes", node=0)
    site.must("lost-and-found", "import", "acme", "--trace", f"{1:032x}", "--span", f"{1:016x}", node=0)
    site.must("lost-and-found", "import", "acme", "--reason", "refused", node=0)
    got = texts(site, key), listed(site, "acme")
    expect(got == (["refused", "right", "refused"], []), f"{got} stand and are listed")


def lose_the_ledger(site):
    site.kill(0)
    shutil.rmtree(site.folder(0) / "ledger")
    site.outage(False)
    site.start(0)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)


@takes(20)
def test_a_401_from_a_deleted_team_is_not_saved_if_the_deletion_is_lost(rig):
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    key = site.team("acme")
    site.flush()
    site.outage(True)

    def first_refused(numbers):
        return next(number for number in numbers if site.post(key, [version(number, f"n{number}")]).status == 401)

    clients = [background(first_refused, range(first, 10**5, 16)) for first in range(1, 17)]
    time.sleep(1)
    assert site.once("DELETE", "/v1/admin/teams/acme", ADMIN).status == 503
    refused = [client.result() for client in clients]
    lose_the_ledger(site)
    saved = [number for number in refused if site.count(key, f"n{number}")]
    expect(not saved, f"{saved} got a 401, and stand")


@takes(40)
def test_a_retried_write_that_keeps_does_not_count_as_refused(rig):
    """The gateway dies between some commits and their receipts, so a retry finds nothing lacking."""
    site = rig.site(flags=["--replicas", 1, "--ledger-groups", 1, "--seal-after", "10min"], latency="0", fail=0)
    site.start(0, 1, 2, flags=VOTING)
    site.start(3, flags=HOLDING)
    site.start(4, flags=["--roles", "search"])
    assert site.ready(*range(5))
    key, node, keeping = site.team("acme"), site.at(3), {"Tidewrack-Revision": "keep-all"}
    site.flush()
    site.outage(True)

    def send(ask, number):
        return ask("POST", "/v1/traces", key, request([version(number, "acknowledged")]), keeping).ok

    def client(numbers):
        return next(number for number in numbers if not send(site.at(4).once, number))

    clients = [background(client, range(first, 10**5, 16)) for first in range(1, 17)]
    time.sleep(1)
    site.pause(3)
    time.sleep(0.2)
    site.pause(0, 1, 2)
    site.resume(3)
    time.sleep(0.3)
    site.pause(4)
    site.resume(0, 1, 2)
    time.sleep(0.5)
    site.kill(4)
    broken_off = [client.result() for client in clients]
    time.sleep(1)
    assert all(send(node.ask, number) for number in broken_off)
    acknowledged = node.count(key)
    site.kill(0, 1, 2)
    site.outage(False)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=3)
    expect(node.count(key) == acknowledged, f"{node.count(key)} of {acknowledged} spans stand")

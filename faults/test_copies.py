"""Copies and replicas of the bucket cost no spans, and the guards against them stop nothing on a full bucket."""

import os
import shutil
from contextlib import closing

from rig import expect, takes, wait
from rig.api import ADMIN, PATIENCE
from rig.files import holding
from rig.otlp import batch, blob, span
from rig.proxies import StoreProxy

FULL = (403, b"<Error><Code>QuotaExceeded</Code></Error>")


def with_proxy(rig, seeds):
    site = rig.site(seeds=seeds, latency="0", fail=0, flags=["--ledger-groups", 1])
    return site, rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))


def refuse_writes(method, _):
    return FULL if method == "PUT" else None


@takes(15)
def test_a_newcomer_without_a_verdict_on_its_bucket_answers_nothing(rig):
    site, proxy = with_proxy(rig, 1)
    site.serve(0)
    key = site.team("acme")
    site.put(key, batch(1, 10))
    site.stop(0)
    shutil.copytree(site.store_folder() / "live", site.store_folder() / "copy")
    site.serve(0)
    proxy.rule = refuse_writes
    site.start(1, bucket=proxy.url("/copy"))

    def is_answered():
        created = site.at(1).once("POST", "/v1/admin/teams", ADMIN, {"name": "staging"})
        return created.ok or site.at(1).search(key, q="").ok

    expect(not wait(is_answered, 8, step=0.01), "a node on a copy serves the original cluster's data")
    assert not site.has_exited(1)


@takes(60)
def test_a_full_second_bucket_stops_neither_accept_loss_nor_erasure(rig):
    site, proxy = with_proxy(rig, 3)
    site.bucket = f"{site.store_url('first')},{proxy.url('/second')}"
    site.serve(0, 1, 2)

    def segments():
        return {*site.objects("first", "data/"), *site.objects("second", "data/")}

    for key in site.teams(24):
        site.put(key, batch(1, 10))
    site.flush()
    others = segments()
    site.put(site.team("large"), batch(1, 10))
    site.flush()
    own = segments() - others
    assert own

    proxy.rule = refuse_writes
    site.kill(1, 2)
    expect(wait(lambda: site.cli("accept-loss", "--yes", node=0).returncode == 0, PATIENCE), "accept-loss fails")
    site.admin("DELETE", "/teams/large")
    expect(wait(lambda: not own & segments(), 180), "the deleted team's segments stay")


@takes(30)
def test_a_holder_keeps_the_spans_of_a_seal_that_is_missing_at_its_checkpoint(rig):
    """So it is if the store fails over, just then, to a replica that lags."""
    site, proxy = with_proxy(rig, 1)
    site.serve(0, bucket=proxy.url("/live"))
    noise = os.urandom(20_000)
    key = site.team("acme")
    site.put(key, [span(1, 1, blob("noise", noise))])
    assert holding(site.folder(0) / "journal", noise[5000:5016])

    def lose_segments(method, target):
        if method == "PUT" and "checkpoints" in target:
            for path in site.objects(containing="data/").values():
                path.unlink()

    proxy.rule = lose_segments
    site.once("POST", "/v1/admin/flush", ADMIN, {})
    is_dropped = wait(lambda: not holding(site.folder(0) / "journal", noise[5000:5016]), 30)
    expect(not is_dropped, "the journal has dropped the only copy")
    rescued = site.cli("export", "--unsealed", "--url", f"http://127.0.0.1:{site.port(0)}", "--key", key)
    expect(rescued.returncode == 0 and f"{1:032x}".encode() in rescued.stdout, rescued.stderr)

"""The request log, limits and flushes, when a node or the bucket does not answer."""

import json
import time
from contextlib import closing

from rig import Rig, also_speed, expect, expect_in_time, takes, wait
from rig.api import ADMIN
from rig.otlp import batch
from rig.proxies import HOLD, StoreProxy


@takes(25)
def test_the_log_keeps_the_reads_of_a_node_that_loses_its_peers_before_it_hears_that_the_log_is_on(rig: Rig) -> None:
    """Bug 389. A gateway leads no group, so it asks for the setting only once it has entries."""
    site = rig.quick_cluster()
    site.serve(3, flags=["--roles", "gateway"])
    gateway, acme, ops = site.at(3), site.team("acme"), site.team("ops")
    assert gateway.count(acme) == 0
    time.sleep(7)
    site.must("log", "ops", node=0)
    site.pause(0, 1, 2)
    # The first is refused at once, and the second takes until the log has tried in vain.
    assert gateway.search(acme, q="(marker").status == 400
    assert gateway.search(acme, q="marker").status == 503
    time.sleep(4)
    site.resume(0, 1, 2)
    reads = "marker @tidewrack.team:=acme"
    expect(wait(lambda: site.count(ops, reads) == 2, 30), f"{site.count(ops, reads)} of 2 reads are logged")


def test_the_command_changes_only_the_limits_that_it_names(rig: Rig) -> None:
    """Bug 383."""
    site = rig.single(latency="0", fail=0)
    site.team("acme")
    for options, limits in [
        (["--ingest", "5KB"], [5000, None]),
        (["--search-cpu", "7"], [5000, 7]),
        ([], [5000, 7]),
        (["--ingest", "unlimited"], [None, 7]),
    ]:
        shown = json.loads(site.must("team", "limits", "acme", "--json", *options, node=0))
        expect(list(shown.values()) == limits, f"after {options} they are {shown}")


def test_no_audit_line_has_a_secret_that_is_given_as_a_name(rig: Rig) -> None:
    """Bug 540."""
    site = rig.single(latency="0", fail=0)
    secrets = [site.team("acme")[-48:], ADMIN]
    for secret in secrets:
        assert site.once("POST", "/v1/admin/keys", ADMIN, {"name": "incident", "teams": [secret]}).status == 404
        assert site.once("POST", "/v1/admin/keys", ADMIN, {"name": secret, "teams": ["acme"]}).ok
    assert site.once("POST", "/v1/admin/teams", ADMIN, {"name": ADMIN}).ok
    assert wait(lambda: site.log(0).count("[redacted]") >= 5 or ADMIN in site.log(0), 10)
    expect(not any(secret in site.log(0) for secret in secrets), "the node's log has a secret")


def test_an_export_that_meets_its_teams_limit_keeps_its_pages_large(rig: Rig) -> None:
    """Bug 550."""
    site = rig.single(latency="0", fail=0)
    key, asked = site.team("acme"), []
    site.put(key, batch(1, 500))
    message = "the team is over its limit search_cpu_ms_per_s"
    refusal = json.dumps({"error": {"code": "overloaded", "message": message, "retry_after_ms": 1}}).encode()
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.port(0))))
    proxy.rule = lambda _, target: asked.append(target) or ((429, refusal) if len(asked) <= 4 else None)
    rows = site.must("export", "--table", "jsonl", "--key", key, "--url", f"http://127.0.0.1:{site.spare_port}")
    assert len(rows.splitlines()) == 500
    expect(len(asked) == 5, f"it took {len(asked)} requests")


@also_speed
@takes(15)
def test_flush_is_refused_in_time_by_a_store_that_leaves_only_segments_unanswered(rig: Rig) -> None:
    """Bug 397."""
    site = rig.site(seeds=1, fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, bucket=proxy.url("/live"))
    site.put(site.team("acme"), batch(1, 10))
    proxy.rule = lambda method, target: HOLD if method == "PUT" and "/data/" in target else None
    reply = site.once("POST", "/v1/admin/flush", ADMIN, {}, timeout=8)
    assert proxy.held and not reply.ok
    expect(reply.status in (0, 503), f"flush got {reply}")
    expect_in_time(reply.status == 503 and reply.seconds <= 6, f"flush got {reply}")

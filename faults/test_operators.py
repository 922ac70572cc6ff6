"""Keys across teams, limits, the request log and upgrades, through the commands, while a node fails."""

import itertools
import json
import time
from collections.abc import Callable

import pytest

from rig import Rig, Site, background, expect, now, side_by_side, sleep_until, takes, wait
from rig.client import Reply
from rig.otlp import batch, random_ids, span

NEXT_RELEASE = ["env", "TIDEWRACK_TEST_LATEST_FORMAT=8"]


def key_across(site: Site, *teams: str) -> str:
    return site.must("key", "across", "create", "incident", *teams, node=0).decode().strip()


@takes(30)
def test_a_key_across_teams_is_exact_while_nodes_fail(rig: Rig) -> None:
    site = rig.cluster()
    keys = site.teams(30)
    for sealed in (True, False):
        for key in keys:
            site.put(key, batch(1 if sealed else 11, 10))
        if sealed:
            site.flush()
    key, urls = key_across(site, "--all-teams"), site.urls(0, 1, 2)
    expected = sorted(((number, f"t{team}") for number in range(1, 21) for team in range(30)), reverse=True)

    found, cursor = [], None
    for page in itertools.count():
        reply = site.ask("POST", "/v1/search", key, {"q": "hello", "limit": 70, "cursor": cursor}).json
        found += [(int(hit["span_id"], 16), hit["team"]) for hit in reply["hits"]]
        if page == 1:
            site.kill(0)
            site.put(keys[3], [span(99, 5, {"text": "hello"})])
        if not (cursor := reply["next_cursor"]):
            break
    expect(found == expected, f"the pages have {len(found)} of {len(expected)} hits")

    table = site.must("search", "hello", "--by", "@span.team", "--json", "--key", key, "--url", urls)
    rows = json.loads(table)["aggregate"]["rows"]
    expect(len(rows) == 30 and rows[0] == {"by": ["t3"], "values": [21]}, f"by team: {rows[:2]}")
    exported = site.must("export", "hello", "--team", "t3", "--key", key, "--url", urls)
    expect(exported.count(b"spanId") == 21, "the export has one team's traces")
    unnamed = site.cli("trace", f"{1:032x}", "--key", key, node=1)
    expect(b"--team" in unnamed.stderr, "a trace needs its team")

    site.pause(1)
    alone = site.at(2).search(key, q="hello")
    expect(alone.status == 503, f"without a majority: {alone}")
    site.resume(1)
    [made] = json.loads(site.must("key", "across", "list", "--json", node=2))["keys"]
    site.must("key", "across", "revoke", made["id"], node=2)
    site.serve(0)
    late = site.at(0).ask("POST", "/v1/search", key, {})
    expect(late.status == 401, f"on the node that missed the revocation: {late}")


@takes(80)
def test_limits_and_the_log_hold_for_a_minute_in_which_a_node_dies(rig: Rig) -> None:
    site = rig.quick_cluster()
    writer, reader, ops = site.team("writer"), site.team("reader"), site.team("ops")
    site.put(reader, batch(1, 2000))
    site.must("log", "ops", node=0)
    site.must("team", "limits", "writer", "--ingest", "30KB", node=0)
    site.must("team", "limits", "reader", "--search-cpu", 10, node=0)
    began, numbers = now(), itertools.count(1)

    def offer(member: str, request: Callable[[], Reply]) -> list[Reply]:
        def client(_: int) -> list[Reply]:
            replies = []
            while (reply := request()) and now() < began + 60:
                replies.append(reply)
                time.sleep(0.2)
            return replies

        replies = [reply for each in side_by_side(6, client) for reply in each]
        expect(any(member.encode() in reply.data for reply in replies), f"refusals name {member}")
        return [reply for reply in replies if reply.ok]

    def write() -> Reply:
        return site.post(writer, [span(next(numbers), 1, {"text": random_ids(20_000)})])

    writes = background(offer, "ingest_bytes_per_s", write)
    reads = background(offer, "search_cpu_ms_per_s", lambda: site.search(reader, q="hello", limit=1000))
    # Each node dies once, so one of them has kept each limit's count.
    for node in range(3):
        sleep_until(began + 10 + 15 * node)
        if node == 0:
            site.kill(node)
            time.sleep(5)
        else:
            site.stop(node)
        site.serve(node)

    sent = 20_000 * len(writes.result())
    expect(0.8 * 1_800_000 <= sent <= 1.2 * 1_800_000 + 20_000, f"{sent} bytes of 1,800,000")
    costs = [reply.json["stats"]["cpu_ms"] for reply in reads.result()]
    expect(0.8 * 600 <= sum(costs) <= 1.2 * 600 + max(costs), f"{sum(costs)} ms of 600, in {len(costs)} searches")

    site.kill(2)
    since = time.time_ns()
    last = [site.at(node).search(reader, q="finally") for node in (0, 1) * 150]
    assert all(reply.status for reply in last)

    def logged() -> int:
        q = "@tidewrack.team:=reader (@tidewrack.query:=finally OR NOT @tidewrack.query:*)"
        body = {"q": q, "start": str(since), "sum": ["@tidewrack.requests"]}
        return int(site.ask("POST", "/v1/search", ops, body).json["sums"]["@tidewrack.requests"])

    expect(wait(lambda: logged() == len(last), 60), f"the log counts {logged()} of {len(last)} requests")


@takes(40)
def test_an_upgrade_shuts_the_earlier_release_out_and_its_backup_restores(rig: Rig) -> None:
    site = rig.quick_cluster()
    key, ops = site.team("acme"), site.team("ops")
    site.put(key, batch(1, 10))
    across = key_across(site, "--teams", "acme")
    site.must("team", "limits", "acme", "--ingest", "1GB", node=0)
    site.must("log", "ops", node=0)
    for node in (0, 1):
        site.stop(node)
        site.serve(node, under=NEXT_RELEASE)
    if max(node["latest_format"] for node in site.admin("GET", "/status")["nodes"]) < 8:
        pytest.skip("only a debug build can play the next release")
    site.stop(2)
    refused = site.cli("upgrade", "--yes", node=0)
    expect(f":{site.peer_port(2)}".encode() in refused.stderr, "the refusal names the stopped node")
    site.serve(2, under=NEXT_RELEASE)
    expect(site.cli("upgrade", node=0).returncode != 0, "without --yes nothing changes")
    site.kill(2)
    site.must("upgrade", "--yes", node=0)
    site.put(key, batch(11, 10))

    def is_refused(node: int) -> bool:
        before = len(site.log(node))
        site.start(node)
        has_exited = wait(lambda: site.has_exited(node), 60)
        site.kill(node)
        return has_exited and "run a later release" in site.log(node)[before:]

    expect(is_refused(2), "its peers refuse the earlier release")
    site.serve(2, under=NEXT_RELEASE)
    expect(site.at(2).count(key) == 20 and site.at(2).admin("GET", "/status")["format"] == 8, "the node catches up")
    site.flush()
    assert wait(lambda: "format=8" in site.log(0), 60)
    site.kill(0, 1, 2)
    site.outage(True)
    expect(is_refused(0), "its data folder refuses it while the bucket is down")
    site.outage(False)
    site.wipe(0, 1, 2)
    expect(is_refused(0), "the bucket refuses it")

    copy = site.store_url("copy")
    site.env.update([tuple(NEXT_RELEASE[1].split("="))])
    site.must("backup", "--store-url", site.bucket, "--to", copy)
    site.must("restore", "--store-url", copy, "--yes")
    site.wipe(0)
    for _restored_and_restarted in range(2):
        site.kill(*(node for node in range(3) if node in site.running))
        site.serve(0, 1, 2, bucket=copy)
    expect(site.count(across, "hello") == 20, "the restored cluster has the spans and the key across teams")
    expect(site.status("acme")["ingest_bytes_per_s"] == 10**9, "it has the limit")
    expect(wait(lambda: site.count(ops, "@tidewrack.query:=hello") != 0, 60), "and it still logs")


@takes(30)
def test_mcp_keeps_its_budget_beside_the_cursor_of_very_many_teams(rig: Rig) -> None:
    site = rig.single(latency="0", fail=0)
    side_by_side(8, lambda first: [site.put(site.team(f"t{n}"), batch(1, 2)) for n in range(first, 800, 8)])
    key = site.admin("POST", "/keys", {"name": "all", "teams": "*"})["api_key"]
    whole = site.tool(key, "search", limit=1, max_bytes=60_000)
    assert len(whole["next_cursor"] + whole["snapshot"]) > 4096
    result = site.mcp(key, "tools/call", name="search", arguments={"limit": 1, "max_bytes": 4096}).json["result"]
    text = result["content"][0]["text"]
    expect(result.get("isError") and "doesn't fit max_bytes" in text, f"{len(text)} bytes: {text[:200]}")

"""Has an earlier release and this one each store the same traces, and checks that investigators get the same from both copies.

It also times export against import, and a thousand waiting searches. It needs `pip install duckdb pandas pyarrow`.

usage: features.py EARLIER_TIDEWRACK TIDEWRACK NEW_FOLDER PORT TRACES...
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import duckdb
import pandas
from compare import cpu_of, post, running

EARLIER, TIDEWRACK, FOLDER, PORT, TRACES = sys.argv[1], sys.argv[2], Path(sys.argv[3]), sys.argv[4], sys.argv[5:]
FIELDS = "call.model,call.tool,call.input_tokens,call.output_tokens,span.root,note.score"
MEASURES = ["spans", "traces", "sum(@call.input_tokens)", "p95(@span.duration_ms)", "distinct(@call.tool)", "avg(@note.score)"]
QUERIES = ["", "@call.input_tokens:>500", "@span.root:=true TRACE(@call.tool:*)", "@note.score:>2", "@input->role:*"]


def run(team: str, *args: str, into: str = "out", tidewrack: str = TIDEWRACK) -> float:
    """Runs a command as a team, and returns its seconds."""
    began = time.perf_counter()
    with (FOLDER / into).open("wb") as out:
        subprocess.run([tidewrack, *args, "--dir", FOLDER / "up", "--team", team], check=True, stdout=out, stderr=subprocess.DEVNULL)
    return time.perf_counter() - began


def seen_by(team: str, url: str, key: str) -> list[Any]:
    def search(**members: Any) -> Any:
        return post(f"{url}/v1/search", key, members)

    first = search(group_by="trace", limit=10)
    traces = [hit["trace_id"] for hit in first["hits"]]
    post(f"{url}/v1/annotations", key, {"annotations": [{"trace_id": it, "name": "score", "value": at} for at, it in enumerate(traces)]})
    seen = [search(after=first["snapshot"], count=True)["total"], search(at=first["snapshot"], count=True)["total"]]
    for q in QUERIES:
        for by in (["@call.model", "@span.status"], ["@call.tool", "TRACE(@call.model)"]):
            reply = search(q=q, fields=FIELDS.split(","), aggregate={"by": by, "measures": MEASURES, "interval_ms": 86_400_000})
            seen += [reply["hits"], reply["aggregate"]]
    for trace in traces:
        run(team, "trace", trace, "--transcript")
        seen.append((FOLDER / "out").read_text())
    run(team, "export", "--table", "parquet", "--fields", FIELDS, into="table.parquet")
    frame = pandas.read_parquet(FOLDER / "table.parquet")
    totals = search(count=True, sum=["@call.input_tokens"])
    in_duckdb = duckdb.sql(f"""SELECT count(), sum("call.input_tokens") FROM '{FOLDER}/table.parquet'""").fetchall()[0]
    assert in_duckdb == (len(frame), frame["call.input_tokens"].sum()) == (totals["total"], totals["sums"]["@call.input_tokens"])
    return [*seen, frame.to_csv()]


def busy(cluster: dict[str, Any], seconds: int) -> list[str]:
    """How much of a core each node takes."""
    before = [cpu_of(node) for node in cluster["nodes"]]
    time.sleep(seconds)
    return [f"{(cpu_of(node) - then) / seconds:.1%}" for node, then in zip(cluster["nodes"], before, strict=True)]


def busy_with_followers(cluster: dict[str, Any], keys: list[str], spread: int) -> list[str]:
    """A thousand go to the first node, and start over `spread` seconds. Each is answered after 30 s, and asks again."""

    def follow(number: int) -> None:
        time.sleep(number * spread / 1000)
        url, key = cluster["nodes"][0]["url"], keys[number % len(keys)]
        reply, connection = post(f"{url}/v1/search", key, {"limit": 0}), HTTPConnection(url.removeprefix("http://"))
        while (left := end - time.time()) > 0.1:
            search = {"q": f"word{number}", "after": reply["snapshot"], "wait_ms": int(1000 * min(30, left))}
            connection.request("POST", "/v1/search", json.dumps(search), {"Authorization": f"Bearer {key}"})
            reply = json.load(connection.getresponse())
            assert reply["hits"] == []

    end = time.time() + spread + 17
    with ThreadPoolExecutor(1000) as pool:
        followers = pool.map(follow, range(1000))
        time.sleep(spread + 1)
        shares = busy(cluster, 15)
        list(followers)
    return shares


def main() -> None:
    def admin(route: str, **body: str) -> Any:
        return post(f"{cluster['nodes'][0]['url']}/v1/admin/{route}", cluster["admin_token"], body)

    with running(EARLIER, FOLDER / "up", PORT) as cluster:
        keys = {name: admin("teams", name=name)["api_key"] for name in ["old", *(f"new{at}" for at in range(19))]}
        run("old", "import", *TRACES, tidewrack=EARLIER)
        admin("flush")
    with running(TIDEWRACK, FOLDER / "up", PORT) as cluster:
        for at in range(3):
            exported = run("old", "export", into="traces.jsonl")
            imported = run(f"new{at}", "import", str(FOLDER / "traces.jsonl"))
            print(f"{(FOLDER / 'traces.jsonl').stat().st_size >> 20} MiB: export {exported:.1f} s, import {imported:.1f} s", flush=True)
            admin("flush")
        old, new = (seen_by(team, cluster["nodes"][0]["url"], keys[team]) for team in ("old", "new0"))
        differing = [at for at, answer in enumerate(old) if answer != new[at]]
        print(f"{len(old)} answers, of {len(json.dumps(old))} bytes; these differ: {differing}", flush=True)
        print("idle:", busy(cluster, 10), flush=True)
        print("followers that only wait:", busy_with_followers(cluster, list(keys.values()), 4), flush=True)
        print("and that ask again:", busy_with_followers(cluster, list(keys.values()), 30))


if __name__ == "__main__":
    main()

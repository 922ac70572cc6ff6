"""Times grouped measures on generated agent runs, beside ClickHouse, which also checks each answer.

It needs `pip install chdb`. The first run on a folder loads the spans. Later ones, with any build, search what is there.
"""

import argparse
import contextlib
import functools
import json
import math
import multiprocessing
import random
import re
import statistics
import struct
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

CHUNK = 10_000
DAY = 86_400 * 10**9
FIRST = 20_800 * DAY
COLUMNS = "trace String, start UInt64, duration UInt64, model String, tool String, tokens Nullable(UInt32), id String"
HOUR = "intDiv(start, 3600000000000)"
P95 = "quantileExactWeighted(0.95)(duration, 1) / 1e6"


def table(by: list[str], measure: str, **more: int) -> dict[str, Any]:
    return {"aggregate": {"by": by, "measures": [measure], **more}}


# Each search, and the SQL that gives the same numbers in falling order.
QUESTIONS: list[tuple[str, dict[str, Any], str]] = [
    ("count_by @call.model", {"count_by": ["@call.model"]}, "count() v FROM t WHERE model != '' GROUP BY model"),
    ("count_by @call.tool", {"count_by": ["@call.tool"]}, "count() v FROM t WHERE tool != '' GROUP BY tool"),
    ("count_by an attribute", {"count_by": ["@gen_ai.response.model"]}, "count() v FROM t WHERE model != '' GROUP BY model"),
    ("sum of tokens", {"sum": ["@call.input_tokens"]}, "sum(tokens) v FROM t"),
    ("count of tokens > 90,000", {"q": "@call.input_tokens:>90000", "count": True}, "count() v FROM t WHERE tokens > 90000"),
    ("histogram", {"histogram_interval_ms": 3_600_000}, f"count() v FROM t GROUP BY {HOUR}"),
    ("count_by name", {"count_by": ["name"]}, "count() v FROM t GROUP BY model = '', tool = ''"),
    ("the same with traces", {"count_by": ["name"], "group_by": "trace"}, "uniqExact(trace) v FROM t GROUP BY model = '', tool = ''"),
    ("tokens by model", table(["@call.model"], "sum(@call.input_tokens)"), "sum(tokens) v FROM t GROUP BY model"),
    ("time by tool", table(["@call.tool"], "sum(@span.duration_ms)"), "sum(duration) / 1e6 v FROM t GROUP BY tool"),
    ("p95 by model and hour", table(["@call.model"], "p95(@span.duration_ms)", interval_ms=3_600_000), f"{P95} v FROM t GROUP BY model, {HOUR}"),
    ("p95 of all", table([], "p95(@span.duration_ms)"), f"{P95} v FROM t"),
    ("traces by model", table(["@call.model"], "traces"), "uniqExact(trace) v FROM t GROUP BY model"),
    (
        "tools by TRACE(model)",
        table(["@call.tool", "TRACE(@call.model)"], "spans"),
        "count() v FROM t JOIN (SELECT trace, max(model) m FROM t GROUP BY trace) u USING trace GROUP BY tool, m",
    ),
    ("a group for each span", table(["@id"], "max(@span.duration_ms)"), "max(duration) / 1e6 v FROM t GROUP BY id"),
    ("notes: count of all", {"q": "@note.score:*", "count": True}, "count() v FROM t WHERE trace IN (SELECT trace FROM notes)"),
    (
        "notes: count of a tenth",
        {"q": "@note.score:=3", "count": True},
        "count() v FROM t WHERE trace IN (SELECT trace FROM notes WHERE score = 3)",
    ),
    ("notes: count_by", {"count_by": ["@note.score"]}, "count() v FROM t JOIN notes USING trace GROUP BY score"),
    ("notes: mean by model", table(["@call.model"], "avg(@note.score)"), "avg(score) v FROM t JOIN notes USING trace GROUP BY model"),
]


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2]) + varint(len(content)) + content


@functools.lru_cache(4096)
def attribute(key: str, value: str | int) -> bytes:
    inner = field(1, value.encode()) if isinstance(value, str) else b"\x18" + varint(value)
    return field(9, field(1, key.encode()) + field(2, inner))


def post(url: str, key: str, body: Any) -> Any:
    is_raw = isinstance(body, bytes)
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/" + ("x-protobuf" if is_raw else "json")}
    data = body if is_raw or body is None else json.dumps(body).encode()
    while True:
        try:
            with urllib.request.urlopen(urllib.request.Request(url, data, headers)) as reply:
                return None if is_raw else json.loads(reply.read() or "null")
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                raise RuntimeError(error.read()[:200]) from error
            time.sleep(0.3)


def send(url: str, key: str, options: argparse.Namespace, first: int) -> None:
    """Sends runs of 20 spans: an agent's, nine calls of one of 30 models, and ten of 50 tools. A million take a day."""
    rng, sent, rows = random.Random(options.seed * options.spans + first), [], []
    words = [f"word{rank}" for rank in range(3000)]
    for number in range(first, first + CHUNK):
        if number % options.trace_spans == 0:
            trace, root, own = rng.randbytes(16), rng.randbytes(8), f"model-{int(31 ** rng.random())}"
        start, duration = FIRST + number * (DAY // 10**6) + rng.randrange(10**7), int(rng.lognormvariate(20.5, 1.2))
        model, tool, tokens, own_id = "", "", "\\N", rng.randbytes(6).hex()
        kind = "invoke_agent" if number % 20 == 0 else "execute_tool" if number % 2 else "chat"
        values = attribute("gen_ai.operation.name", kind) + attribute("id", own_id)
        if kind == "chat":
            model, tokens = own, str(int(100_000 ** rng.random()))
            values += attribute("gen_ai.response.model", model) + attribute("gen_ai.usage.input_tokens", int(tokens))
            values += attribute("gen_ai.usage.output_tokens", rng.randrange(2000))
        elif kind == "execute_tool":
            tool = f"tool{int(51 ** rng.random())}"
            values += attribute("gen_ai.tool.name", tool)
        values += attribute("input.value", " ".join(rng.choices(words, k=40)))
        ids = field(2, rng.randbytes(8)) + field(4, root) if number % options.trace_spans else field(2, root)
        times = struct.pack("<BQBQ", 7 << 3 | 1, start, 8 << 3 | 1, start + duration)
        sent.append(field(2, field(1, trace) + ids + field(5, kind.encode()) + times + values))
        rows.append(f"{trace.hex()}\t{start}\t{duration}\t{model}\t{tool}\t{tokens}\t{own_id}\n")
    (options.folder / f"{first}.tsv").write_text("".join(rows))
    for at in range(0, CHUNK, 2000):
        post(f"{url}/v1/traces", key, field(1, field(2, b"".join(sent[at : at + 2000]))))


def numbers(reply: dict[str, Any]) -> list[float]:
    found = [row["values"][0] for row in reply.get("aggregate", {}).get("rows", [])]
    found += [it.get("traces", it["count"]) for counts in reply.get("counts", {}).values() for it in counts["values"]]
    found += [bucket["count"] for bucket in reply.get("histogram", [])]
    found += [*reply.get("sums", {}).values(), reply.get("total")]
    return sorted((number for number in found if number is not None), reverse=True)[:100]


def timed(ask: Callable[[], Any], cpu: Callable[[], float], spans: int) -> tuple[Any, str]:
    """The answer, and the median time and mean CPU of repeats. A first try of over 3 s is not repeated."""
    times: list[float] = []
    for patience in (0, 0.7):
        if sum(times) < 3:
            times, before = [], cpu()
            while not times or sum(times) < patience:
                began = time.perf_counter()
                answer = ask()
                times.append(time.perf_counter() - began)
    return answer, f"{statistics.median(times) * 1e3:8.1f} ms {(cpu() - before) / len(times) / spans * 1e9:7.1f} ns a span"


def cpu_of(node: dict[str, Any]) -> float:
    """Reads Linux's clock for the CPU time of another process."""
    return time.clock_gettime(~node["pid"] << 3 | 2)


def settled(url: str, admin: str) -> dict[str, int]:
    post(f"{url}/v1/admin/flush", admin, {})
    while (status := post(f"{url}/v1/admin/status", admin, None))["compactions_pending"]:
        time.sleep(0.5)
    return {name: status["teams"]["runs"][name] for name in ("spans", "segments", "stored_bytes")}


def annotate(url: str, key: str, peer: Any) -> None:
    """Gives each trace a score from 0 to 9."""
    peer.query("CREATE OR REPLACE TABLE notes ORDER BY trace AS SELECT DISTINCT trace, toUInt8(cityHash64(trace) % 10) score FROM t")
    rows = str(peer.query("SELECT * FROM notes ORDER BY cityHash64(trace)", "TSV")).splitlines()
    for at in range(0, len(rows), CHUNK):
        notes = [{"trace_id": trace, "name": "score", "value": int(score)} for trace, score in map(str.split, rows[at : at + CHUNK])]
        post(f"{url}/v1/annotations", key, {"annotations": notes})


def measure(cluster: dict[str, Any], options: argparse.Namespace) -> None:
    url, admin, spans, folder = cluster["nodes"][0]["url"], cluster["admin_token"], options.spans, options.folder

    def cpu() -> float:
        return sum(map(cpu_of, cluster["nodes"]))

    if is_new := not (folder / "key").exists():
        key = post(f"{url}/v1/admin/teams", admin, {"name": "runs"})["api_key"]
        with multiprocessing.Pool(4) as pool:
            pool.map(functools.partial(send, url, key, options), range(0, spans, CHUNK), 1)
        print(settled(url, admin), f"took {cpu():.1f} CPU-s", flush=True)
        (folder / "key").write_text(key)

    from chdb import session

    key, peer = (folder / "key").read_text(), session.Session(str(folder / "clickhouse"))
    if is_new:
        stored = COLUMNS.replace("l String", "l LowCardinality(String)")
        peer.query(f"CREATE TABLE t ({stored}) ORDER BY start AS SELECT * FROM file('{folder}/*.tsv', TSV, '{COLUMNS}')")
        peer.query("OPTIMIZE TABLE t FINAL")
    for name, search, sql in (it for it in QUESTIONS if re.search(options.only, it[0])):
        if name.startswith("notes") and not (folder / "annotated").exists():
            annotate(url, key, peer)
            (folder / "annotated").write_text(str(settled(url, admin)))
        sql = f"SELECT {sql} ORDER BY v DESC LIMIT 100 SETTINGS max_threads = 5, use_query_condition_cache = 0"
        try:
            reply, ours = timed(functools.partial(post, f"{url}/v1/search", key, {"limit": 0, "hint": False, **search}), cpu, spans)
        except RuntimeError as error:
            print(f"{name:26} {error}", flush=True)
            continue
        lines, theirs = timed(functools.partial(peer.query, sql, "TSV"), time.process_time, spans)
        found, expected = numbers(reply), [float(line) for line in str(lines).split() if line != "\\N"]
        agree = len(found) == len(expected) and all(map(math.isclose, found, expected))
        print(f"{name:26} {ours} | ClickHouse {theirs}", "" if agree else f"DIFFERS {found[:3]} {expected[:3]}", flush=True)
    peaks = [Path(f"/proc/{node['pid']}/status").read_text().split("VmHWM:")[1].split()[0] for node in cluster["nodes"]]
    print("peak memory in KiB:", *peaks)


@contextlib.contextmanager
def running(tidewrack: str, folder: Path, port: str) -> Iterator[dict[str, Any]]:
    """Starts three nodes, or resumes them in the format of this build."""
    listing = folder / "cluster.json"
    folder.mkdir(parents=True, exist_ok=True)
    before = listing.exists() and listing.read_text()
    command = [tidewrack, "up", "--dir", str(folder), "--base-port", port, "--latency-ms", "30-100"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as up:
        try:
            while (listing.exists() and listing.read_text()) in (False, before) and up.poll() is None:
                time.sleep(0.2)
            # 0.2.0 has no such command.
            subprocess.run([tidewrack, "upgrade", "--dir", folder], check=False, capture_output=True)
            yield json.loads(listing.read_text())
        finally:
            up.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tidewrack")
    parser.add_argument("spans", type=int)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--port", default="4318")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--trace-spans", type=int, default=20)
    parser.add_argument("--only", default="", help="a pattern for the names of the searches")
    options = parser.parse_args()
    with running(options.tidewrack, options.folder / "up", options.port) as cluster:
        measure(cluster, options)


if __name__ == "__main__":
    main()

"""Times each feature through HTTP, MCP, the command line and the page, and prints a table.

    PYTHONPATH=faults target/faults/venv/bin/python experiments/features/times.py OLD NEW PORT WORD FILE...

Both binaries get a cluster of three nodes and the same files, and are asked in turn. WORD should be common in them.
A cell has the median and the slowest of three tries in ms, and then those of OLD if it has the feature.
"""

import os
import re
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from typing import Any
from urllib.parse import urlencode

from rig import Rig, now
from rig.api import ADMIN
from rig.lane import Lane

OLD, NEW, PORT, WORD, *FILES = sys.argv[1:]


class Subject:
    """Each method returns the seconds that it took, or None if it failed."""

    def __init__(self, rig: Rig) -> None:
        self.site = rig.cluster(memory="2GiB")
        self.key = self.site.env["TIDEWRACK_API_KEY"] = self.site.team("acme")

    def http(self, method: str, path: str, body: Any = None) -> float | None:
        reply = self.site.at(0).once(method, path, ADMIN if "/admin/" in path else self.key, body)
        return reply.seconds if reply.ok else print(path, reply)

    def mcp(self, tool: str, arguments: Any) -> float | None:
        reply = self.site.at(0).mcp(self.key, "tools/call", name=tool, arguments=arguments)
        return print(tool, reply) if reply.json.get("result", {"isError": True}).get("isError") else reply.seconds

    def cli(self, *args: str) -> float | None:
        began = now()
        return None if self.site.cli(*args, node=0).returncode else now() - began

    def page(self, route: dict[str, str]) -> float | None:
        argv = ["node", "crates/tidewrack/web/test/timing.js", f"{self.site.urls(0)}/", f"#{urlencode(route)}"]
        done = subprocess.run(argv, env=os.environ | {"TIDEWRACK_API_KEY": self.key}, capture_output=True, check=False)
        return (
            print(done.stderr) if done.returncode else max(map(int, re.findall(rb"(\d+) ms[, ]", done.stdout))) / 1000
        )


def row(name: str, subjects: list[Subject], tries: int = 3, **ways: list[Any] | None) -> None:
    def cell(calls: list[Callable[[], float | None]]) -> str:
        times = zip(*([call() for call in calls] for _ in range(tries)), strict=True)
        shown = [
            "failed" if None in it else f"{sorted(it)[tries // 2] * 1e3:,.0f}, {max(it) * 1e3:,.0f}" for it in times
        ]
        return shown[0] + "".join(f" ({old})" for old in shown[1:])

    given = [(way, ways.get(way)) for way in ("http", "mcp", "cli", "page")]
    cells = [cell([partial(getattr(it, way), *args) for it in subjects]) if args else "" for way, args in given]
    print("|", " | ".join([name, *cells]), "|", flush=True)


def search(name: str, subjects: list[Subject], q: str, flags: str = "", page: Any = None, **more: object) -> None:
    """One with a `limit` of 0 is MCP's `count`."""
    body = {"q": q, **more}
    counting = {key: value for key, value in body.items() if key not in ("limit", "count")}
    mcp = ["count", counting] if more.get("limit") == 0 else None if "limit" in more else ["search", body]
    link = None if page is None else [{"q": q, **page}]
    row(name, subjects, http=["POST", "/v1/search", body], mcp=mcp, cli=["search", q, *flags.split()], page=link)


def main(both: list[Subject]) -> None:
    new, site, key = both[:1], both[0].site, both[0].key
    row("import", both, 1, cli=["import", *FILES])
    row("flush", both, 1, cli=["flush"])
    assert all(it.site.merged(300) for it in both)
    first = site.ask("POST", "/v1/search", key, {"q": WORD, "count": True}).json
    print(f"| {first['total']} of {site.count(key)} spans match")
    trace, span = first["hits"][0]["trace_id"], first["hits"][0]["span_id"]
    path, ids, count = f"/v1/traces/{trace}", {"trace_id": trace}, {"limit": 0, "count": True}

    search("the newest 20", both, WORD, page={})
    search("an absent phrase", both, f'"the {WORD} of the of"')
    search("a prefix, oldest first", both, f"{WORD[:3]}*", "--order oldest", order="oldest")
    search("1,000 hits", both, WORD, "-n 1000", limit=1000)
    search("20 traces", both, WORD, "--by-trace", {"group": "trace"}, group_by="trace")
    search("a count", both, WORD, "-n 0 -c", **count)
    search("a histogram", both, WORD, "-n 0 --histogram 1d", limit=0, histogram_interval_ms=86_400_000)
    search("a count by an alias", both, WORD, "-n 0 --count-by @model", limit=0, count_by=["@model"])
    search("a sum", both, "", "-n 0 --sum @gen_ai.usage.input_tokens", limit=0, sum=["@gen_ai.usage.input_tokens"])
    search("`TRACE` with `THEN`", both, f"TRACE(the THEN {WORD})", page={})
    search("`@tool`, counted", both, f"@tool:{WORD}", "-n 0 -c", **count)
    search("a pattern with a word", both, f'REGEX("[a-z]+ {WORD} ")', page={})
    search("a pattern without, counted", both, 'REGEX("[0-9]{16}")', "-n 0 -c", **count)
    row("field names", both, http=["GET", "/v1/fields"], mcp=["list_fields", {}], cli=["fields"])
    row(
        "an outline",
        both,
        http=["GET", f"{path}?view=outline"],
        mcp=["outline", ids],
        cli=["trace", trace],
        page=[{"trace": trace}],
    )
    row("a whole trace", both, http=["GET", path], cli=["trace", trace, "--json"])
    values = ["list_values", {**ids, "span_id": span}]
    row("a span's values", both, http=["GET", f"{path}/spans/{span}/values"], mcp=values, cli=["trace", trace, span])
    row("a span's matches", both, http=["POST", f"{path}/spans/{span}/matches", {"q": WORD}])
    row("an export of 100 traces", both, cli=["export", WORD, "-n", "100"])
    row("the status", both, http=["GET", "/v1/admin/status"], cli=["status"])

    search("a computed field, counted", new, "@span.duration_ms:>1000", "-n 0 -c", {}, **count)
    search("a path into JSON, counted", new, "@input->role:=system", "-n 0 -c", **count)
    for by, measure in [("@call.model", "p95(@span.duration_ms)"), ("TRACE(@call.model)", "traces")]:
        table, link = {"by": [by], "measures": [measure]}, {"by": by, "measures": measure}
        search(f"`{measure}` by `{by}`", new, "", f"-n 0 --by {by} --measure {measure}", link, limit=0, aggregate=table)
    row(
        "what is new since a snapshot",
        new,
        http=["POST", "/v1/search", since := {"q": WORD, "after": first["snapshot"]}],
        mcp=["search", since],
    )
    note = {**ids, "name": "verdict", "value": "bad"}
    row(
        "an annotation",
        new,
        http=["POST", "/v1/annotations", {"annotations": [note]}],
        mcp=["annotate", note],
        cli=["annotate", trace, "verdict", "bad"],
    )
    search("a search by it", new, "@note.verdict:=bad", page={})
    row(
        "a transcript",
        new,
        http=["GET", f"{path}/transcript"],
        mcp=["transcript", ids],
        cli=["trace", trace, "--transcript"],
    )
    row("a Parquet table of the matches", new, cli=["export", WORD, "--table", "parquet", "--fields", "call.model"])
    row("limits", new, http=["PUT", "/v1/admin/teams/acme/limits", {}], cli=["team", "limits", "acme"])
    across = ["POST", "/v1/admin/keys", {"name": "all", "teams": "*"}]
    row("a key across teams", new, http=across, cli=["key", "across", "create", "all", "--all-teams"])
    row("`may-stop`", new, cli=["may-stop", site.urls(2)])
    row("a deletion", both, 1, http=["DELETE", path])


cores = sorted(os.sched_getaffinity(0))
lanes = [Lane(os.path.abspath(binary), int(PORT) + at, cores, cores, None) for binary, at in ((NEW, 0), (OLD, 25))]
with Rig(lanes[0]) as newer, Rig(lanes[1]) as older:
    main([Subject(newer), Subject(older)])

"""Prints, for each OTLP/JSON span in a file, which queries a reference implementation says match it.

Arguments: the reference's path, a JSON file of queries, and a JSON Lines file of requests, in which each
trace's spans are together.
"""

import itertools
import json
import runpy
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

reference = runpy.run_path(sys.argv[1])
queries = [reference["parse"](text) for text in json.loads(Path(sys.argv[2]).read_bytes())]


def spans() -> Iterator[tuple[str, Any]]:
    for line in Path(sys.argv[3]).read_bytes().splitlines():
        for group in json.loads(line)["resourceSpans"]:
            for scope in group["scopeSpans"]:
                for span in scope["spans"]:
                    yield span["traceId"], reference["searchable"](span, group["resource"])


def settled(query: Any, trace: list[Any]) -> Any:
    """The query with each TRACE(...) replaced by its answer, which is the same for all of a trace's spans."""
    if query[0] == "trace":
        return ("and" if reference["matches"](query, trace[0], trace) else "or", [])
    if query[0] == "not":
        return ("not", settled(query[1], trace))
    return (query[0], [settled(part, trace) for part in query[1]]) if query[0] in ("and", "or") else query


for _, pairs in itertools.groupby(spans(), key=lambda pair: pair[0]):
    trace = [text for _, text in pairs]
    asked = [settled(query, trace) for query in queries]
    for text in trace:
        print([i for i, query in enumerate(asked) if reference["matches"](query, text)])

"""Prints, for each OTLP/JSON span in a file, which queries a reference implementation says match it.

Arguments: the reference's path, a JSON file of queries, and a JSON Lines file of requests.
"""

import json
import runpy
import sys
from pathlib import Path

reference = runpy.run_path(sys.argv[1])
queries = [reference["parse"](text) for text in json.loads(Path(sys.argv[2]).read_bytes())]
for line in Path(sys.argv[3]).read_bytes().splitlines():
    for group in json.loads(line)["resourceSpans"]:
        for scope in group["scopeSpans"]:
            for span in scope["spans"]:
                text = reference["searchable"](span, group["resource"])
                print([i for i, query in enumerate(queries) if reference["matches"](query, text)])

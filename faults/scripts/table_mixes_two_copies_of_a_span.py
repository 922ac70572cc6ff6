"""Promise: `export --table` writes "a row for each span that matches in one snapshot", and "texts are whole"
(docs/cli.md, Tables). The docs allow a text to be cut if its span is replaced during the export. They don't allow a
row to have parts of two copies.

The script exports 24,000 spans with texts of 2.5 KB into a pipe that is read slowly. After the first row has come,
it replaces the oldest 200 by copies that end later. In half of them the text has grown. In the others its last word
has changed, to one of the same length.

The command exits with 0 and no warning. The first hundred have their text cut. The others have the old copy's times
and attributes beside the new copy's text: a span that never was. CONTROL=1 replaces them after the export.
"""

import subprocess

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import command, lines, put, span

N, BODY = 24_000, "a line of the log\n" * 140
copy = lambda i, new: span(
    i,
    i,
    {"output.value": BODY + ("exit 0" if not new else "exit 1" if i % 2 else "exit 0, and more"), "exit": int(new)},
    end=i + 1 + new,
)
with rig.Cluster() as c:
    key = c.team("a")
    for at in range(1, N, 2000):
        put(c, key, [copy(i, False) for i in range(at, at + 2000)])
    export = subprocess.Popen(
        **command(c, key, "export", "--table", "jsonl", "--fields", "exit,output"), stdout=subprocess.PIPE
    )
    c.extra.append(export)
    out = export.stdout.readline()
    if not CONTROL:
        put(c, key, [copy(i, True) for i in range(1, 201)])
    rows = lines(out + export.stdout.read())
    if export.wait() or len(rows) != N:
        rig.verdict(True, f"status {export.returncode} and {len(rows)} of {N} rows")
cut, mixed = (
    sum(row["output"].endswith(" bytes]") for row in rows),
    sum(row["exit"] == 0 and row["output"].endswith("exit 1") for row in rows),
)
rig.verdict(
    any((row["exit"], row["output"]) != (0, BODY + "exit 0") for row in rows),
    f"status 0, {mixed} rows mix two copies of a span, and {cut} have a cut text",
)

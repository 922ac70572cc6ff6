"""Promise: a span comes back as it was sent, and `export` writes each trace whole (docs/cli.md, Exporting).

The script saves 12 MB of Chinese text, and exports it with a terminal as standard output. That is what `ssh -t` and
`docker exec -t` give a command, also when their own output goes to a file.

About once in each MiB a character is split between two writes, and becomes several U+FFFD. The lines are still
valid JSON, and the status is 0. CONTROL=1 exports to a pipe.
"""

import os
import pty
import subprocess

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import command, lines, put, span

texts = {i: "请求超时了" * (7990 + i) for i in range(1, 101)}
with rig.Cluster() as c:
    key = c.team("a")
    put(c, key, [span(i // 25 + 1, i, {"output.value": text}) for i, text in texts.items()])
    ours, theirs = os.pipe() if CONTROL else pty.openpty()
    out = bytearray()
    export = subprocess.Popen(**command(c, key, "export"), stdout=theirs)
    c.extra.append(export)
    os.close(theirs)
    try:
        while part := os.read(ours, 1 << 16):
            out += part
    except OSError:
        pass
    status = export.wait()
    got = {
        int(s["spanId"], 16): s["attributes"][0]["value"]["stringValue"]
        for line in lines(bytes(out).replace(b"\r\n", b"\n"))
        for r in line["resourceSpans"]
        for scope in r["scopeSpans"]
        for s in scope["spans"]
    }
rig.verdict(
    got != texts, f"status {status}, and {sum(got.get(i) != texts[i] for i in texts)} of 100 texts have changed"
)

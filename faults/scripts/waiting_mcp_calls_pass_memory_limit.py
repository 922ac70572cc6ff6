"""Promise 5: "No node's resident memory passes `--memory-limit`." Promise 6: teams are isolated.

One team's read key makes 3,000 MCP searches wait (`wait_ms`), within the documented 3,072. Each request is within
the limits on heads and bodies: it has a cookie of 60 KB, and a JSON-RPC `id` of 125 KB. Another team then searches
and writes on that node.

A waiting call keeps its head and its empty reply, and is charged 32 KiB. CONTROL=1 has no cookie and a short id.
"""

import collections
import json
import resource
import socket
import time

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import post, put, span

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
ID, COOKIE = (1, 0) if CONTROL else (125_000, 60_000)
with rig.Cluster() as c:
    key, other, socks = c.team("a"), c.team("b"), []
    for k in key, other:
        put(c, k, [span(1, 1)])
    key = c.admin("POST", "/teams/a/keys", {"scope": "read"})[1]["api_key"]
    arguments = {"q": "nothing", "after": post(c, key, "/v1/search", {})["snapshot"], "wait_ms": 30000}
    body = json.dumps(
        {"jsonrpc": "2.0", "id": "x" * ID, "method": "tools/call", "params": {"name": "search", "arguments": arguments}}
    )
    request = (
        f"POST /mcp HTTP/1.1\r\nHost: a\r\nCookie: {'c' * COOKIE}\r\nAuthorization: Bearer {key}\r\nContent-Type: application/json\r\n"
        f"Accept: application/json, text/event-stream\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    for _ in range(3000):
        socks.append(socket.create_connection(("127.0.0.1", c.ports[0])))
        socks[-1].sendall(request)
        time.sleep(0.003)
    seen = collections.Counter()
    for i in range(5):
        seen["search", rig.call(c.ports[0], "POST", "/v1/search", other, {"q": "op"})[0]] += 1
        seen["write", rig.call(c.ports[0], "POST", "/v1/traces", other, rig.request([span(2, i + 1)]))[0]] += 1
    peak = c.mem()
rig.verdict(
    max(peak) > 1024 or min(peak) < 0, f"peaks of {peak} MiB with a limit of 1,024; the other team got {dict(seen)}"
)

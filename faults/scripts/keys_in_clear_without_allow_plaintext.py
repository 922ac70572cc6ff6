"""Promised (CHANGELOG.md): "A node that listens off loopback without TLS no longer starts", unless it has
--allow-plaintext. docs/deployment.md has an exception. In a network namespace of its own, a node starts on a
private address with no certificate, and its bucket is at an http:// URL of another address.

What goes wrong: it takes the admin token and gives out a key in clear. It needs root. CONTROL=1 has the bucket on
loopback.
"""

import http.client
import subprocess
import time

from rigs.access import ADMIN, CONTROL, Teams, own_network
from rigs.base import LOAD, NODE, PORT, untested, verdict, wait

own_network()
for ip in "10.77.0.1", "10.77.0.2":
    subprocess.run(["ip", "addr", "add", ip + "/32", "dev", "lo"], check=True)
c = Teams()
store, got = f"{'127.0.0.1' if CONTROL else '10.77.0.2'}:{c.store}", []


def served():
    try:
        h = http.client.HTTPConnection("10.77.0.1", PORT, timeout=5)
        h.request("POST", "/v1/admin/teams", '{"name": "acme"}', {"Authorization": "Bearer " + ADMIN})
        got.append(h.getresponse().status)
    except OSError:
        pass
    return 200 in got or c.nodes[0].poll() is not None


try:
    c.extra.append(c.spawn("store", LOAD, "store", "--dir", f"{c.dir}/store", "--listen", store))
    time.sleep(1)
    c.nodes.append(
        c.spawn(
            "node0",
            NODE,
            "node",
            "--data-dir",
            f"{c.dir}/n0",
            "--store-url",
            f"http://{store}/b",
            "--host",
            "10.77.0.1",
            "--port",
            PORT,
            "--peer-port",
            PORT + 1,
            "--seeds",
            f"10.77.0.1:{PORT + 1}",
            *c.flags,
        )
    )
    wait(served, 40)
    log = open(f"{c.dir}/node0.log").read()
finally:
    c.__exit__()
if 200 not in got and "--allow-plaintext" not in log:
    untested("the node neither served nor refused: " + log[-300:])
verdict(200 in got, "the node gave out a key in clear" if 200 in got else "the node refused to start")

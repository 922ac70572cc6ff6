"""Promise 6: while one team floods the cluster with searches, other teams' median search latency stays within 2x.

The nodes serve TLS with an RSA certificate. One team's 300 clients open a new connection to one node for each search,
as `curl` does. Eight quiet teams search through all nodes, on connections that they keep.

Handshakes run on the node's event loop in order of arrival, and nobody is charged for them.
"""

import collections
import functools
import http.client
import multiprocessing
import os
import socket
import ssl
import subprocess

from rigs.base import now, threads, verdict
from rigs.overload import LOUD, Site, beside, quiet_teams, search, top20

tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
http.client.HTTPConnection = functools.partial(http.client.HTTPSConnection, context=tls)


def handshakes(port, data, seconds):
    end, seen, results = now() + seconds, collections.Counter(), multiprocessing.SimpleQueue()

    def client(_):
        while now() < end:
            try:
                with tls.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=10)) as connection:
                    connection.sendall(data)
                    seen[int(connection.recv(1 << 16)[9:12])] += 1
            except (OSError, ValueError):
                seen["broken"] += 1

    def run():
        os.sched_setaffinity(0, LOUD)
        threads(300, client)
        results.put(dict(seen))

    multiprocessing.Process(target=run, daemon=True).start()
    return results.get


c = Site(3)
cert, key = f"{c.dir}/cert.pem", f"{c.dir}/key.pem"
c.flags += ["--tls-cert", cert, "--tls-key", key]
make = ["openssl", "req", "-x509", "-newkey", "rsa:4096", "-nodes", "-subj", "/CN=localhost"]
subprocess.run([*make, "-keyout", key, "-out", cert], check=True, capture_output=True)
with c:
    keys, data = quiet_teams(c, 8), search(c.team("loud"), q="timeout")
    c.flush()
    result = beside(c, {"top 20s": (30, top20(keys))}, lambda secs: [handshakes(c.ports[0], data, secs)], 8, tls=tls)
verdict(*result)

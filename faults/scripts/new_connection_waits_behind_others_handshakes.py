"""Promise 6: while one team floods the cluster with searches, other teams' median search latency stays within 2x.

The nodes serve TLS with an RSA certificate. One team's 60 clients open a new connection to one node for each search, as `curl`
does. So does one client of a quiet team. The control has no flood.

Handshakes are served in order of arrival, since none has shown a key yet.
"""

import functools
import http.client
import multiprocessing
import socket
import ssl
import statistics
import subprocess
import time

from rigs.base import CONTROL, now, threads, verdict
from rigs.overload import Site, quiet_teams, search, untested

tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
http.client.HTTPConnection = functools.partial(http.client.HTTPSConnection, context=tls)


def searches(data, seconds):
    """How long each took that was answered."""
    end, times = now() + seconds, []
    while (began := now()) < end:
        plain = socket.create_connection(("127.0.0.1", c.ports[0]), timeout=10)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with tls.wrap_socket(plain) as connection:
            connection.sendall(data)
            if connection.recv(1 << 16)[9:12] == b"200":
                times.append(now() - began)
    return times


c = Site(3)
cert, key = f"{c.dir}/cert.pem", f"{c.dir}/key.pem"
c.flags += ["--tls-cert", cert, "--tls-key", key]
make = ["openssl", "req", "-x509", "-newkey", "rsa:4096", "-nodes", "-subj", "/CN=localhost"]
subprocess.run([*make, "-keyout", key, "-out", cert], check=True, capture_output=True)
with c:
    quiet, loud = search(quiet_teams(c, 1)[0], q="timeout"), search(c.team("loud"), q="timeout")
    before = searches(quiet, 2)
    flood = multiprocessing.Process(target=threads, args=(0 if CONTROL else 60, lambda _: searches(loud, 4)))
    flood.start()
    time.sleep(1)
    during = searches(quiet, 2)
    flood.join()
if not before or not during:
    untested("the quiet team got no answers")
usual, beside = statistics.median(before), statistics.median(during)
verdict(beside > 2 * usual, f"the quiet team's median was {1e3 * beside:.0f} ms, and {1e3 * usual:.0f} ms unloaded")

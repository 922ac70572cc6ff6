"""Clients that are slow are served. Those that stall cost other teams no connections, and a node little memory."""

import contextlib
import resource
import shutil
import socket
import ssl
import subprocess
import time

import pytest

from rig import expect, missed, now, side_by_side, takes, wait
from rig.client import raw_post
from rig.otlp import json_request, json_span

LOGS = {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"traceId": f"{7:032x}", "body": {"stringValue": "hi"}}]}]}]}


@takes(20)
def test_the_time_that_an_upload_takes_does_not_count_against_its_deadline(rig):
    """Each goes to four new teams, since a busy machine may miss the deadline for some. Counted, it would fail them all."""
    site = rig.cluster()
    kinds = {
        "spans": ("/v1/traces", json_request(json_span(1, 1))),
        "no spans": ("/v1/traces", json_request()),
        "log records": ("/v1/logs", LOGS),
    }
    uploads = [(kind, site.team(f"t{at}")) for at, kind in enumerate(4 * list(kinds))]

    def is_taken(at):
        kind, key = uploads[at]
        path, body = kinds[kind]
        sent = raw_post(path, key, body)
        with socket.create_connection(("127.0.0.1", site.port(at // 3 % 3)), timeout=60) as link:
            link.sendall(sent[:-1])
            time.sleep(6 + at // 3)
            link.sendall(sent[-1:])
            return link.recv(12) == b"HTTP/1.1 200"

    taken = {kind for (kind, _), ok in zip(uploads, side_by_side(len(uploads), is_taken), strict=True) if ok}
    expect(taken == set(kinds), f"only slow uploads of {sorted(taken)} got a 200")


@takes(20)
def test_one_teams_stalled_uploads_get_no_slow_request_of_another_closed(rig):
    """There is room for about a thousand connections that wait for their clients, and each may wait for 10 s."""
    site = rig.single()
    loud, other = site.team("loud"), site.team("other")
    assert site.search(loud).ok and site.search(other).ok
    search, upload = raw_post("/v1/search", other, {"q": "a"}), raw_post("/v1/traces", loud, bytes(9))
    # Uploads of an unknown type are refused at once, and then drained.
    upload = upload.replace(b"x-protobuf", b"unknown")

    def begin(sent):
        link = rig.enter_context(socket.create_connection(("127.0.0.1", site.port(0)), timeout=60))
        link.sendall(sent[:-1])
        return link

    began, slow = now(), begin(search)
    assert wait(lambda: site.metric("tidewrack_http_lobby") > 0, 60)
    for _ in range(1200):
        begin(upload)
    is_full = wait(lambda: site.metric("tidewrack_http_evicted_total") > 0, 8)
    reply = b""
    with contextlib.suppress(ConnectionError):
        slow.sendall(search[-1:])
        reply = slow.recv(12)
    if not is_full or now() - began > 9:
        missed("the uploads came too slowly")
    expect(reply == b"HTTP/1.1 200", f"the other team's search got {reply or 'its connection closed'}")


@takes(40)
def test_idle_tls_connections_keep_within_the_memory_for_connections(rig):
    """A node of 1 GiB leaves 102 MiB for its code, its stacks and its connections, of which these may have 61."""
    if resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 20_000 or not shutil.which("openssl"):
        pytest.skip("needs 20,000 open files, and openssl")
    site = rig.site(seeds=1)
    certificate, key = site.dir / "certificate", site.dir / "key"
    kind = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", "/CN=node", "-nodes"]
    subprocess.run(["openssl", "req", "-x509", *kind, "-keyout", key, "-out", certificate], check=True)
    site.start(0, flags=["--tls-cert", certificate, "--tls-key", key])
    context = ssl.create_default_context(cafile=certificate)

    def is_ready():
        with contextlib.suppress(ConnectionError):
            plain = socket.create_connection(("127.0.0.1", site.port(0)), timeout=60)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link = rig.enter_context(context.wrap_socket(plain, server_hostname="node"))
            link.sendall(b"GET /readyz HTTP/1.1\r\nHost: node\r\n\r\n")
            return link.recv(1000).startswith(b"HTTP/1.1 200")

    assert wait(is_ready, 60)
    before = site.peak_mib(0)
    served = sum(side_by_side(4, lambda _: sum(bool(is_ready()) for _ in range(3_400))))
    grown = site.peak_mib(0) - before
    assert served > 13_000, served
    expect(grown <= 90, f"{served} connections took {grown} MiB")

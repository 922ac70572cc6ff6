"""Starts MinIO and a cluster on it, sends spans with each SDK, and looks for them. `run` calls this.

Usage: python check.py BINARY FIRST_PORT
"""

import asyncio
import base64
import importlib.resources
import json
import os
import random
import secrets
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped]

from agent import investigate

# Marker, command, the node's URL to use, and compression.
SENDERS = [
    ("pythonhttp", [sys.executable, "send.py", "pythonhttp", "http"], "url", "none"),
    ("pythonhttpgzip", [sys.executable, "send.py", "pythonhttpgzip", "http"], "url", "gzip"),
    ("pythonhttpdeflate", [sys.executable, "send.py", "pythonhttpdeflate", "http"], "url", "deflate"),
    ("pythongrpc", [sys.executable, "send.py", "pythongrpc", "grpc"], "grpc_url", "none"),
    ("pythongrpcgzip", [sys.executable, "send.py", "pythongrpcgzip", "grpc"], "grpc_url", "gzip"),
    ("javascript", ["node", "send.js", "javascript"], "url", "none"),
    ("javascriptgzip", ["node", "send.js", "javascriptgzip"], "url", "gzip"),
]
# Marker, transport, and the variables with which the instrumentation records messages.
CAPTURE = "OTEL_INSTRUMENTATION_GENAI_CAPTURE_MESSAGE_CONTENT"
CHATS = [
    ("chathttp", "http", {CAPTURE: "true"}),
    ("chatgrpc", "grpc", {CAPTURE: "true"}),
    ("chatlatest", "http", {CAPTURE: "event_only", "OTEL_SEMCONV_STABILITY_OPT_IN": "gen_ai_latest_experimental"}),
]
# Children get no other variables, so no proxy and no real credentials.
PATH = {"PATH": os.environ["PATH"]}
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request(url: str, key: str = "", body: object = None) -> Any:
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"} if key else {}
    data = None if body is None else json.dumps(body).encode()
    with HTTP.open(urllib.request.Request(url, data, headers), timeout=120) as reply:
        return json.loads(reply.read() or "null")


@contextmanager
def running(argv: list[str], env: dict[str, str], ready: Callable[[], Any]) -> Iterator[Any]:
    """Runs a server for the block, which gets the first result of `ready` that is not an OSError."""
    with subprocess.Popen(argv, env=PATH | env) as process:
        try:
            deadline = time.monotonic() + 60
            while True:
                try:
                    result = ready()
                    break
                except OSError:
                    assert process.poll() is None and time.monotonic() < deadline, f"{argv[0]} did not start"
                    time.sleep(0.1)
            yield result
        finally:
            process.terminate()


def check_found(url: str, key: str, marker: str) -> None:
    def names(q: str) -> list[str]:
        return [hit["name"] for hit in request(f"{url}/v1/search", key, {"q": q})["hits"]]

    assert names(f'@input:"超时了 {marker}" @tokens:1234 "connection reset by peer"') == ["small"], marker
    (hit,) = request(f"{url}/v1/search", key, {"q": f'"tool output {marker}"'})["hits"]
    found = request(f"{url}/v1/traces/{hit['trace_id']}/spans/{hit['span_id']}", key)
    (attribute,) = found["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"]
    assert attribute["value"]["stringValue"] == "a line of tool output\n" * 1_000_000 + marker


def check_chat(url: str, key: str, marker: str) -> None:
    for said in ["tell the tide at", "low tide at"]:
        (record,) = request(f"{url}/v1/search", key, {"q": f'"{said} {marker}"'})["hits"]
        outline = request(f"{url}/v1/traces/{record['trace_id']}?view=outline", key)["spans"]
        assert [span["name"] for span in outline if span["span_id"] == record["parent_span_id"]] == ["chat mock"]


def check_health(url: str) -> None:
    with grpc.insecure_channel(url.removeprefix("http://")) as channel:
        assert channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=60) == b"\x08\x01"
        other = channel.unary_unary("/grpc.health.v1.Health/List").future(b"", timeout=60)
        assert other.code() == grpc.StatusCode.UNIMPLEMENTED
    print("ok: gRPC's health check says SERVING")


def check_vendors(nodes: list[Any], key: str) -> None:
    for vendor in ["langfuse", "braintrust"]:
        subprocess.run([sys.executable, "vendors.py", vendor, nodes[0]["url"], key], env=PATH, check=True)
        (hit,) = request(f"{nodes[1]['url']}/v1/search", key, {"q": f'@input:"sent by {vendor}"'})["hits"]
        assert hit["name"] == "ask"
        print(f"ok: the SDK of {vendor} needs only a host and a key")


def check_collector(nodes: list[Any], key: str, port: int) -> None:
    for protocol, url in [("http", "url"), ("grpc", "grpc_url")]:
        rotel = [str(importlib.resources.files("rotel") / "rotel-agent"), "start", "--exporter", "otlp"]
        rotel += ["--otlp-http-endpoint", f"127.0.0.1:{port}", "--otlp-grpc-endpoint", f"127.0.0.1:{port + 1}"]
        rotel += ["--otlp-exporter-protocol", protocol, "--otlp-exporter-endpoint", nodes[0][url]]
        rotel += ["--otlp-exporter-custom-headers", f"authorization=Bearer {key}"]
        span = {"traceId": secrets.token_hex(16), "spanId": "ef" * 8, "name": f"collected by {protocol}"}
        with running(rotel, {}, lambda: socket.create_connection(("127.0.0.1", port)).close()):
            request(
                f"http://127.0.0.1:{port}/v1/traces", "none", {"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}
            )
            deadline = time.monotonic() + 60
            while not request(f"{nodes[1]['url']}/v1/search", key, {"q": f'"{span["name"]}"'})["hits"]:
                assert time.monotonic() < deadline, span
                time.sleep(0.1)
        print(f"ok: Rotel passes a span on by {protocol}")


def noise() -> dict[str, Any]:
    """A span that doesn't compress, so that its segment is uploaded in parts."""
    value = {"bytesValue": base64.b64encode(random.Random(1).randbytes(40 << 20)).decode()}
    return {"traceId": "ab" * 16, "spanId": "cd" * 8, "name": "noise", "attributes": [{"key": "k", "value": value}]}


def fill(cluster: Any, spare_port: int) -> str:
    """Returns the key of a team that every sender has written to."""
    nodes, admin = cluster["nodes"], cluster["admin_token"]
    key: str = request(f"{nodes[0]['url']}/v1/admin/teams", admin, {"name": "interop"})["api_key"]

    def destination(url: str) -> dict[str, str]:
        return {
            "OTEL_EXPORTER_OTLP_ENDPOINT": nodes[0][url],
            "OTEL_EXPORTER_OTLP_HEADERS": f"authorization=Bearer%20{key}",
        }

    for marker, argv, url, compression in SENDERS:
        env = destination(url)
        if compression != "none":
            env["OTEL_EXPORTER_OTLP_COMPRESSION"] = compression
        subprocess.run(argv, env=PATH | env, check=True)
        check_found(nodes[1]["url"], key, marker)
        print(f"ok: {marker}: both spans are in the next search")
    assert request(f"{nodes[1]['url']}/v1/search", key, {"q": "@name:odd"})["hits"] == []
    for marker, transport, capture in CHATS:
        env = destination("grpc_url" if transport == "grpc" else "url") | capture
        subprocess.run([sys.executable, "chat.py", marker, transport], env=PATH | env, check=True)
        check_chat(nodes[1]["url"], key, marker)
        print(f"ok: {marker}: the question and the answer are found under the model's span")
    check_vendors(nodes, key)
    check_collector(nodes, key, spare_port)
    check_health(nodes[0]["grpc_url"])
    for mode in ["legacy", "auto"]:
        asyncio.run(investigate(nodes[2]["url"], key, "pythongrpc", mode))
        print(f"ok: the MCP client in {mode} mode")
    request(f"{nodes[0]['url']}/v1/traces", key, {"resourceSpans": [{"scopeSpans": [{"spans": [noise()]}]}]})
    request(f"{nodes[0]['url']}/v1/admin/flush", admin, {})
    return key


def check_sealed(cluster: Any, key: str) -> None:
    url = cluster["nodes"][2]["url"]
    for marker, *_ in SENDERS:
        check_found(url, key, marker)
    for marker, *_ in CHATS:
        check_chat(url, key, marker)
    assert request(f"{url}/v1/traces/{'ab' * 16}", key)["resourceSpans"][0]["scopeSpans"][0]["spans"] == [noise()]
    assert request(f"{url}/v1/admin/status", cluster["admin_token"])["unsealed_bytes"] == 0
    print("ok: after a restart with no caches, everything is read back from MinIO")


def main(binary: str, port: int, scratch: Path) -> None:
    address, password = f"127.0.0.1:{port + 30}", secrets.token_hex(16)
    (scratch / "minio/traces").mkdir(parents=True)
    minio = ["minio", "server", "--quiet", "--address", address, "--console-address", f"127.0.0.1:{port + 31}"]
    minio_env = {
        "HOME": str(scratch),
        "MINIO_ROOT_USER": "interop",
        "MINIO_ROOT_PASSWORD": password,
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_BROWSER": "off",
    }
    up = [binary, "up", "--dir", str(scratch / "cluster"), "--base-port", str(port), "--disk-cache", "0"]
    up += ["--store-url", f"http://{address}/traces"]
    keys = {"AWS_ACCESS_KEY_ID": "interop", "AWS_SECRET_ACCESS_KEY": password, "AWS_REGION": "us-east-1"}
    file = scratch / "cluster/cluster.json"

    with running(
        [*minio, str(scratch / "minio")], minio_env, lambda: request(f"http://{address}/minio/health/cluster")
    ):
        with running(up, keys, lambda: json.loads(file.read_text())) as cluster:
            key = fill(cluster, port + 32)
        file.unlink(missing_ok=True)
        with running(up, keys, lambda: json.loads(file.read_text())) as cluster:
            check_sealed(cluster, key)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(sys.argv[1], int(sys.argv[2]), Path(folder))

"""HTTP on loopback, with a kept connection for each thread and port."""

import http.client
import json
import os
import threading
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from .timing import now

Body = bytes | dict[str, Any] | None
PROTOBUF = {"Accept": "application/x-protobuf"}
_kept = threading.local()


@dataclass(repr=False)
class Reply:
    status: int
    """0 if no whole reply came."""
    data: bytes
    seconds: float

    @cached_property
    def json(self) -> Any:
        return json.loads(self.data)

    @property
    def ok(self) -> bool:
        return self.status in (200, 204)

    @property
    def retry_after(self) -> float:
        return float(self.json["error"].get("retry_after_ms", 1000)) / 1000 if self.status else 0.1

    def __repr__(self) -> str:
        return f"{self.status} after {self.seconds:.1f} s: {self.data[:200]!r}"


def call(
    port: int,
    method: str,
    path: str,
    token: str = "",
    body: Body = None,
    headers: Mapping[str, str] | None = None,
    timeout: float = 60,
) -> Reply:
    """One request. It is sent again only if a kept connection turns out to be closed."""
    connections: dict[int, http.client.HTTPConnection] = vars(_kept).setdefault(str(os.getpid()), {})
    kind = "application/x-protobuf" if isinstance(body, bytes) else "application/json"
    head = {"Authorization": f"Bearer {token}", "Content-Type": kind, **(headers or {})}
    began, was_kept = now(), port in connections
    connection = connections.setdefault(port, http.client.HTTPConnection("127.0.0.1", port, timeout=timeout))
    try:
        if connection.sock:
            connection.sock.settimeout(timeout)
        connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, head)
        response = connection.getresponse()
        return Reply(response.status, response.read(), now() - began)
    except (OSError, http.client.HTTPException) as error:
        connections.pop(port).close()
        if was_kept and now() - began < 0.2:
            return call(port, method, path, token, body, headers, timeout)
        return Reply(0, repr(error).encode(), now() - began)


def open_trace(port: int, key: str, trace: int) -> http.client.HTTPResponse:
    """The reply to a trace's read, of which only the head has been taken."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request("GET", f"/v1/traces/{trace:032x}", headers={"Authorization": f"Bearer {key}", **PROTOBUF})
    return connection.getresponse()


def raw_post(path: str, key: str, body: bytes | dict[str, Any]) -> bytes:
    """A request as it goes over the wire."""
    kind = "application/x-protobuf" if isinstance(body, bytes) else "application/json"
    data = body if isinstance(body, bytes) else json.dumps(body, separators=(",", ":")).encode()
    head = f"POST {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\nContent-Type: {kind}\r\n"
    return f"{head}Content-Length: {len(data)}\r\n\r\n".encode() + data

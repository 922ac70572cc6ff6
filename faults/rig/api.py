"""Tidewrack's API. What sets a test up is patient, and asserts that it worked. `once`, `post` and `search` try once."""

import itertools
import json
import time
from collections.abc import Iterable, Mapping
from typing import Any

from .client import PROTOBUF, Body, Reply, call
from .otlp import request
from .timing import now, wait

ADMIN = "cd" * 32
PATIENCE = 120
"""Seconds that a step of a setup may take on a busy machine."""


def anew() -> str:
    """An `end` that leaves no span out, and makes a count differ from all others, whose results it would take over."""
    return str(2**62 + time.time_ns())


class Api:
    """Takes its ports in turn."""

    def __init__(self, ports: list[int]) -> None:
        self.ports = ports
        self._turns = itertools.count(1)

    def once(
        self,
        method: str,
        path: str,
        token: str = "",
        body: Body = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = 60,
    ) -> Reply:
        return call(self.ports[next(self._turns) % len(self.ports)], method, path, token, body, headers, timeout)

    def ask(
        self,
        method: str,
        path: str,
        token: str,
        body: Body = None,
        headers: Mapping[str, str] | None = None,
        seconds: float = PATIENCE,
    ) -> Reply:
        """Tries until the answer is final, or the time is up."""
        end = now() + seconds
        while True:
            reply = self.once(method, path, token, body, headers, max(seconds, 60))
            if reply.status not in (0, 408, 429, 503) or now() >= end:
                return reply
            time.sleep(0.3)

    def admin(self, method: str, path: str, body: Body = None) -> Any:
        reply = self.ask(method, f"/v1/admin{path}", ADMIN, body)
        assert reply.ok or (method, reply.status) == ("DELETE", 404), reply
        return reply.json if reply.data else None

    def team(self, name: str) -> str:
        """Makes a team, and returns a key of it."""
        reply = self.ask("POST", "/v1/admin/teams", ADMIN, {"name": name})
        # A try that was refused may have made it all the same.
        return str(
            (reply.json if reply.ok else self.admin("POST", f"/teams/{name}/keys", {"scope": "full"}))["api_key"]
        )

    def teams(self, count: int, prefix: str = "t") -> list[str]:
        return [self.team(f"{prefix}{i}") for i in range(count)]

    def status(self, team: str) -> Any:
        def listed() -> Any:
            found.update(self.admin("GET", "/status")["teams"])
            return team in found

        found: dict[str, Any] = {}
        assert wait(listed, PATIENCE), f"the status lacks {team}"
        return found[team]

    def listed(self, team: str) -> list[Any]:
        """The spans of a team's lost and found."""
        path = f"/teams/{team}/lost-and-found"
        pages = [self.admin("GET", path)]
        while cursor := pages[-1]["next_cursor"]:
            pages.append(self.admin("GET", f"{path}?cursor={cursor}"))
        return [span for page in pages for span in page["spans"]]

    def retain(self, team: str, seconds: int | None) -> None:
        self.admin("PUT", f"/teams/{team}/retention", {"seconds": seconds})

    def post(self, key: str, spans: bytes | Iterable[bytes], timeout: float = 60) -> Reply:
        """Sends spans, or a whole request."""
        return self.once("POST", "/v1/traces", key, _as_request(spans), timeout=timeout)

    def put(self, key: str, spans: bytes | Iterable[bytes]) -> None:
        reply = self.ask("POST", "/v1/traces", key, _as_request(spans))
        assert (reply.status, reply.data) == (200, b""), reply

    def flush(self) -> float:
        """Returns the seconds that it took."""
        began = now()
        self.admin("POST", "/flush", {})
        return now() - began

    def merged(self, seconds: float) -> bool:
        return wait(lambda: self.admin("GET", "/status")["compactions_pending"] == 0, seconds)

    def compact(self, seconds: float = 60) -> bool:
        self.admin("POST", "/compact", {})
        return self.merged(seconds)

    def search(self, key: str, timeout: float = 60, **body: object) -> Reply:
        return self.once("POST", "/v1/search", key, body, timeout=timeout)

    def count(self, key: str, q: str = "", seconds: float = 60, **more: object) -> int | Reply:
        """The total, or the refusal."""
        reply = self.ask("POST", "/v1/search", key, {"q": q, "limit": 0, "count": True, **more}, seconds=seconds)
        return int(reply.json["total"]) if reply.ok else reply

    def span_ids(self, key: str, seconds: float = 60) -> set[int] | None:
        """Of a team's first 10,000 spans; None if they are refused."""
        reply = self.ask("POST", "/v1/search", key, {"limit": 10000, "snippets": False}, seconds=seconds)
        return {int(hit["span_id"], 16) for hit in reply.json["hits"]} if reply.ok else None

    def trace(self, key: str, trace: int, as_json: bool = False, seconds: float = PATIENCE) -> Reply:
        return self.ask("GET", f"/v1/traces/{trace:032x}", key, None, None if as_json else PROTOBUF, seconds)

    def delete(self, key: str, trace: int) -> None:
        reply = self.ask("DELETE", f"/v1/traces/{trace:032x}", key)
        assert reply.ok, reply

    def erased(self, team: str, seconds: float) -> bool:
        return wait(lambda: self.status(team)["deletions_pending"] == 0, seconds)

    def mcp(self, key: str, method: str, **params: object) -> Reply:
        body = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        return self.ask("POST", "/mcp", key, body, {"Accept": "application/json, text/event-stream"})

    def tool(self, key: str, name: str, **arguments: object) -> Any:
        reply = self.mcp(key, "tools/call", name=name, arguments=arguments)
        return json.loads(reply.json["result"]["content"][0]["text"])

    def readiness(self) -> Reply:
        return self.once("GET", "/readyz")

    def metric(self, name: str) -> float:
        reply = self.ask("GET", "/metrics", "")
        return next(float(line.split()[1]) for line in reply.data.decode().splitlines() if line.split()[0] == name)


def _as_request(spans: bytes | Iterable[bytes]) -> bytes:
    return spans if isinstance(spans, bytes) else request(spans)

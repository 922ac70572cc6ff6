"""What can stand between two programs on loopback: a TCP link, and HTTP proxies before the store or a node."""

import contextlib
import http.client
import queue
import socket
import urllib.parse
from collections.abc import Callable

from .timing import background, now, sleep_until


class Listener:
    """Serves each connection on a thread, until it is closed."""

    def __init__(self, port: int, target: int) -> None:
        self.port, self.target = port, target
        self._server = socket.create_server(("127.0.0.1", port), backlog=512)
        background(self._accept)

    def url(self, path: str = "") -> str:
        return f"http://127.0.0.1:{self.port}{path}"

    def _accept(self) -> None:
        while True:
            background(self._serve_and_close, self._server.accept()[0])

    def _serve_and_close(self, client: socket.socket) -> None:
        with client:
            self.serve(client)

    def serve(self, client: socket.socket) -> None:
        raise NotImplementedError

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._server.shutdown(socket.SHUT_RDWR)
        self._server.close()


class Link(Listener):
    """Delays every byte by `delay` each way, and limits nothing. `watch` sees each piece of either direction."""

    def __init__(
        self,
        port: int,
        target: int,
        delay: float = 0,
        watch: Callable[[bytes], object] = len,
        target_host: str = "127.0.0.1",
    ) -> None:
        self.delay, self.watch, self.target_host = delay, watch, target_host
        super().__init__(port, target)

    def serve(self, client: socket.socket) -> None:
        with socket.create_connection((self.target_host, self.target)) as server:
            background(self._carry, client, server)
            self._carry(server, client)

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        line: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def deliver() -> None:
            for due, data in iter(line.get, None):
                sleep_until(due)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

        delivered = background(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                self.watch(data)
                line.put((now() + self.delay, data))
        line.put(None)
        delivered.exception()


class Tripwire(Listener):
    """Takes one connection, and calls `trip` once `after` bytes of replies have passed. It reads no further ahead."""

    def __init__(self, port: int, target: int, after: int, trip: Callable[[], object]) -> None:
        self.after, self.trip = after, trip
        super().__init__(port, target)

    def serve(self, client: socket.socket) -> None:
        self.close()
        with socket.socket() as server:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            server.connect(("127.0.0.1", self.target))

            def forward() -> None:
                while data := client.recv(65536):
                    server.sendall(data)

            background(forward)
            passed = 0
            with contextlib.suppress(OSError):
                while data := server.recv(65536):
                    client.sendall(data)
                    if passed < self.after <= passed + len(data):
                        self.trip()
                    passed += len(data)
            client.shutdown(socket.SHUT_RDWR)


class LostDeletion(Listener):
    """Passes small requests and replies on, but cuts the connection in place of the reply to the first DELETE that
    did more than ask for a revision."""

    has_cut = False

    def serve(self, client: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", self.target)) as server:
            while request := client.recv(65536):
                server.sendall(request)
                reply = server.recv(65536)
                if request.startswith(b"DELETE") and not reply.startswith(b"HTTP/1.1 412") and not self.has_cut:
                    self.has_cut = True
                    return
                client.sendall(reply)


Request = tuple[str, str, dict[str, str], bytes]
Response = tuple[int, list[tuple[str, str]], bytes]
HOLD = "hold"


class StoreProxy(Listener):
    """`rule(method, target)` gives None to pass a request on, HOLD to keep it unanswered until `release`, or the status
    and body with which to answer in the store's place."""

    def __init__(self, port: int, target: int) -> None:
        self.rule: Callable[[str, str], str | tuple[int, bytes] | None] = lambda *_: None
        self.held: list[Request] = []
        super().__init__(port, target)

    def release(self) -> list[int]:
        held, self.held = self.held, []
        return [self._send(*request)[0] for request in held]

    def _pass_on(self, request: Request) -> Response:
        return self._send(*request)

    def _send(self, method: str, target: str, headers: dict[str, str], body: bytes) -> Response:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.target)) as store:
            store.request(method, target, body or None, headers)
            response = store.getresponse()
            return response.status, response.getheaders(), response.read()

    def serve(self, client: socket.socket) -> None:
        with client.makefile("rb") as stream:
            while line := stream.readline():
                method, target, _ = line.decode().split()
                headers = http.client.parse_headers(stream)
                request = (method, target, dict(headers), stream.read(int(headers.get("content-length", 0))))
                outcome = self.rule(method, urllib.parse.unquote(target))
                if isinstance(outcome, str):
                    self.held.append(request)
                    stream.read()
                    return
                client.sendall(_wire(method, (outcome[0], [], outcome[1]) if outcome else self._pass_on(request)))


def _wire(method: str, response: Response) -> bytes:
    status, headers, body = response
    if method != "HEAD":
        headers = [pair for pair in headers if pair[0].lower() not in ("content-length", "transfer-encoding")]
        headers.append(("content-length", str(len(body))))
    head = f"HTTP/1.1 {status} -\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers) + "\r\n"
    return head.encode() + (b"" if method == "HEAD" else body)


class Balancer(StoreProxy):
    """Stands before a node, as if before several of which some are paused. Each distinct request that is no GET times out
    once, and is passed on when it comes again. `release` delivers the first tries, on connections that stay open."""

    def _pass_on(self, request: Request) -> Response:
        if request[0] == "GET" or request in self.held:
            return super()._pass_on(request)
        self.held.append(request)
        return 504, [("retry-after", "0")], b""

"""Nodes, test stores and commands on one lane's ports: node i has 2i and 2i+1, store k has 24-k, and 20 is spare."""

import contextlib
import shutil
import subprocess
import urllib.parse
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

import pytest

from .api import PATIENCE, Api
from .client import call
from .lane import Lane
from .processes import Processes
from .timing import wait


class Site(Api, Processes):
    """Its own requests go to node 0, or in a `Rig.cluster` to each node in turn."""

    def __init__(
        self,
        lane: Lane,
        seeds: int = 3,
        flags: Sequence[object] = (),
        memory: str = "1GiB",
        disk_cache: str = "64MiB",
        cores: int = 2,
        latency: str = "30-100",
        fail: float = 0.005,
    ) -> None:
        Api.__init__(self, [lane.port])
        Processes.__init__(self)
        self.lane, self.binary, self.spare_port = lane, lane.binary, lane.port + 20
        self.seeds, self.flags = list(range(seeds)), flags
        self.memory, self.disk_cache, self.cores = memory, disk_cache, cores
        self.store_flags = ["--latency-ms", latency, "--fail-rate", fail]
        self.own_cores: dict[int, list[int]] = {}
        self.bucket = self.store_url("live")

    def port(self, node: int) -> int:
        return self.lane.port + 2 * node

    def peer_port(self, node: int) -> int:
        return self.port(node) + 1

    def urls(self, *nodes: int) -> str:
        return ",".join(f"http://127.0.0.1:{self.port(node)}" for node in nodes)

    def at(self, *nodes: int) -> Api:
        return Api([self.port(node) for node in nodes])

    def folder(self, node: int) -> Path:
        return self.dir / f"n{node}"

    def store_port(self, store: int = 0) -> int:
        return self.lane.port + 24 - store

    def store_url(self, bucket: str, store: int = 0) -> str:
        return f"http://127.0.0.1:{self.store_port(store)}/{bucket}"

    def store_folder(self, store: int = 0) -> Path:
        return self.dir / f"store{store}"

    def start_store(self, store: int = 0, under: Sequence[str] = ()) -> None:
        port = self.store_port(store)
        argv = [self.binary, "store", "--dir", self.store_folder(store), "--listen", f"127.0.0.1:{port}"]
        self.spawn(f"store{store}", self.lane.load_cores, [*under, *argv, *self.store_flags])
        assert wait(lambda: call(port, "GET", "/_stats").ok, PATIENCE), "the store did not start"

    def set_faults(self, store: int = 0, **faults: object) -> None:
        assert call(self.store_port(store), "PUT", "/_faults", body=faults).ok

    def outage(self, on: bool, store: int = 0) -> None:
        self.set_faults(store, outage=on)

    def objects(self, bucket: str = "live", containing: str = "") -> dict[str, Path]:
        """The files of the first store's objects, by their keys."""
        files = {urllib.parse.unquote(path.name): path for path in (self.store_folder() / bucket).iterdir()}
        return {key: path for key, path in files.items() if containing in key}

    def largest_object(self, bucket: str = "live") -> tuple[str, Path]:
        return max(self.objects(bucket, "data/").items(), key=lambda found: found[1].stat().st_size)

    def empty_bucket(self, bucket: str = "live") -> None:
        for path in self.objects(bucket).values():
            path.unlink(missing_ok=True)

    def start(
        self,
        *nodes: int,
        flags: Sequence[object] = (),
        bucket: str | None = None,
        seeds: Iterable[int] | None = None,
        binary: str | None = None,
        under: Sequence[object] = (),
    ) -> None:
        """`flags` are pairs, and replace the usual ones of the same name. `under` is a command to run each under."""
        for node in nodes:
            options: dict[object, object] = {
                "--data-dir": self.folder(node),
                "--store-url": bucket or self.bucket,
                "--port": self.port(node),
                "--peer-port": self.peer_port(node),
                "--seeds": ",".join(f"127.0.0.1:{self.peer_port(seed)}" for seed in seeds or self.seeds),
                "--memory-limit": self.memory,
                "--disk-cache": self.disk_cache,
                "--cores": self.cores,
            }
            given = [*self.flags, *flags]
            options.update(zip(given[::2], given[1::2], strict=True))
            argv = [*under, binary or self.binary, "node", *(word for pair in options.items() for word in pair)]
            self.spawn(node, self.own_cores.get(node, self.lane.node_cores), argv)

    def start_up(self, *flags: object, base_port: int = 0) -> None:
        """`tidewrack up` with node 0 and a store of its own, in the folder `up`."""
        small = ["--nodes", 1, "--memory-limit", "1GiB", "--disk-cache", 0]
        argv = [self.binary, "up", "--dir", self.dir / "up", "--base-port", base_port or self.port(0), *small, *flags]
        self.spawn("up", self.lane.node_cores, argv)

    def ready(self, *nodes: int, seconds: float = PATIENCE) -> bool:
        return wait(lambda: all(self.at(node).readiness().ok for node in nodes), seconds)

    def serve(self, *nodes: int, **how: Any) -> None:
        """Starts nodes, and waits until they are ready."""
        self.start(*nodes, **how)
        assert self.ready(*nodes), [self.at(node).readiness() for node in nodes]

    def wipe(self, *nodes: int) -> None:
        for node in nodes:
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(self.folder(node))

    def cli(
        self, *args: object, node: int | None = None, stdin: bytes = b"", timeout: float = 300
    ) -> subprocess.CompletedProcess[bytes]:
        argv = [*map(str, args), *([] if node is None else ["--url", self.urls(node)])]
        done = subprocess.run(
            [self.binary, *argv], env=self.env, input=stdin, capture_output=True, timeout=timeout, check=False
        )
        print(f"$ tidewrack {' '.join(argv)[:200]}: {done.returncode} {done.stdout[:400]!r} {done.stderr[-400:]!r}")
        return done

    def must(self, *args: object, node: int | None = None, stdin: bytes = b"") -> bytes:
        """A command of the setup, which is safe to repeat, as an operator would. Returns its output."""
        for _ in range(3):
            if (done := self.cli(*args, node=node, stdin=stdin)).returncode == 0:
                return done.stdout
        raise AssertionError(done.stderr)


class Rig(contextlib.ExitStack):
    """Makes a test's sites, and ends all that they started."""

    def __init__(self, lane: Lane) -> None:
        super().__init__()
        self.lane = lane

    def __enter__(self) -> Self:
        return self

    def site(self, **settings: Any) -> Site:
        """A running store, and no node yet."""
        site = Site(self.lane, **settings)
        self.callback(site.close)
        site.start_store()
        return site

    def single(self, **settings: Any) -> Site:
        """One ready node."""
        site = self.site(seeds=1, **settings)
        site.serve(0)
        return site

    def cluster(self, nodes: int = 3, apart: bool = False, **settings: Any) -> Site:
        """Ready nodes. If they are `apart`, each has its own part of the lane's cores."""
        site = self.site(**{"seeds": min(nodes, 5), "disk_cache": "256MiB", **settings})
        site.ports = [site.port(node) for node in range(nodes)]
        if apart:
            site.cores = each = len(self.lane.node_cores) // nodes
            site.own_cores = {node: self.lane.node_cores[node * each :][:each] for node in range(nodes)}
        site.serve(*range(nodes))
        return site

    def quick_cluster(self, **settings: Any) -> Site:
        """Three nodes on a store without delays or failures."""
        return self.cluster(latency="0", fail=0, **settings)

    def format_2(self) -> str:
        return self.lane.format_2 or pytest.skip("needs --format-2")

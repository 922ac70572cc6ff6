"""Load for the tests of overload: quiet teams that measure, floods, and the harness's fleet."""

import asyncio
import contextlib
import itertools
import math
import multiprocessing
import os
import re
import statistics
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from .client import Reply
from .lane import Lane
from .otlp import WORDS, prose, span
from .site import Rig, Site
from .timing import background, now, side_by_side, sleep_until, wait
from .verdict import Fault, expect, missed

FORK = multiprocessing.get_context("fork")


def _fork(rig: Rig, work: Callable[..., object], *args: object) -> None:
    process = FORK.Process(target=work, args=args, daemon=True)
    process.start()
    rig.callback(process.join)
    rig.callback(process.kill)


class Quiet:
    """Three teams, in a process of their own. Each makes 10 top-20 searches and 3 small writes a second."""

    def __init__(self, rig: Rig, site: Site) -> None:
        self._site, self._keys = site, site.teams(3, "quiet")
        for key in self._keys:
            site.put(key, [span(i, i, {"text": prose(100)}) for i in range(1, 301)])
        site.flush()
        self._queue = FORK.SimpleQueue()
        self._searches: list[float] = []
        _fork(rig, side_by_side, 51 * len(self._keys), self._client)
        background(self._gather)
        time.sleep(7.5)

    def _client(self, i: int) -> None:
        # Searches keep to a schedule, so that a stall delays many of them, as it would real users.
        teams = len(self._keys)
        writes, key, due = i < teams, self._keys[i % teams], now() + i / (10 * teams)
        for n in range(1001, 10**9):
            sleep_until(due)
            due = max(due + (0.33 if writes else 5), now())
            if writes:
                self._site.post(key, [span(n, n, {"text": prose(50)})])
            else:
                reply = self._site.search(key, q=WORDS[n % 2])
                self._queue.put(reply.seconds if reply.ok else math.inf)

    def _gather(self) -> None:
        while True:
            seconds = self._queue.get()
            self._searches.append(seconds)

    def median_ms(self, seconds: float) -> float:
        """Of the searches that end in the next `seconds`, or soon after if none does. A refused one took for ever."""
        self._searches = []
        time.sleep(seconds)
        assert wait(lambda: self._searches, 70)
        return statistics.median(self._searches) * 1000


async def _exchange(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, request: bytes) -> tuple[int, bytes]:
    writer.write(request)
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    return int(head[9:12]), await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))


def burst(ports: Sequence[int], requests: Sequence[bytes], within: float, patience: float) -> list[Reply | None]:
    """The requests begin `within` so many seconds. Each tries the ports in turn and obeys its hints, until it is answered
    or has tried for `patience`. They share a thread: hundreds that contend for Python's lock starve the store on their core.
    """
    turns = itertools.cycle(ports)

    async def client(request: bytes, delay: float) -> Reply | None:
        await asyncio.sleep(delay)
        end, kept = now() + patience, {}
        try:
            while (began := now()) < end:
                port = next(turns)
                try:
                    if port not in kept:
                        kept[port] = await asyncio.open_connection("127.0.0.1", port)
                    reply = Reply(*await asyncio.wait_for(_exchange(*kept[port], request), 60), now() - began)
                except (OSError, EOFError):
                    reply = Reply(0, b"", now() - began)
                    if port in kept:
                        kept.pop(port)[1].close()
                if reply.ok:
                    return reply
                await asyncio.sleep(reply.retry_after)
            return None
        finally:
            for _, writer in kept.values():
                writer.close()

    async def clients() -> list[Reply | None]:
        return await asyncio.gather(*(client(each, within * n / len(requests)) for n, each in enumerate(requests)))

    return asyncio.run(clients())


def steady(port: int, make: Callable[[int], bytes], rate: int, seconds: int) -> list[int]:
    """Sends `make(n)` on a schedule, however long the answers take, and returns their statuses in that order."""
    idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def send(n: int) -> int:
        try:
            connection = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port)
            status, _ = await _exchange(*connection, make(n))
        except (OSError, EOFError, IndexError):
            return 0
        idle.append(connection)
        return status

    async def send_all() -> list[int]:
        began, sent = now(), []
        for n in range(rate * seconds):
            await asyncio.sleep(max(0, began + n / rate - now()))
            sent.append(asyncio.create_task(send(n + 1)))
        statuses = await asyncio.gather(*sent)
        for _, writer in idle:
            writer.close()
        return statuses

    return asyncio.run(send_all())


def searching(rig: Rig, site: Site, key: str, seconds: float) -> Callable[[], list[float]]:
    """Searches ten times a second through the first node. The result waits for what each took, in ms."""
    result = FORK.SimpleQueue()

    def run() -> None:
        began, times = now(), []
        for n in range(int(10 * seconds)):
            sleep_until(began + n / 10)
            reply = site.at(0).search(key, q=WORDS[0])
            times.append(reply.seconds * 1000 if reply.ok else math.inf)
        result.put(times)

    _fork(rig, run)
    return result.get


def flood(
    rig: Rig, site: Site, make: Callable[[int], bytes], at_once: int, seconds: float, first: int = 0
) -> Callable[[], Counter[int]]:
    """So many connections each send `make(n)`, and the next once it is answered. The result waits for the statuses."""
    end, results = now() + seconds, FORK.SimpleQueue()
    seen: Counter[int] = Counter()

    async def connection(i: int) -> None:
        n = (i + 1) * 1_000_000 + first
        while now() < end:
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", site.ports[i % len(site.ports)])
                while now() < end:
                    n += 1
                    status, _ = await _exchange(reader, writer, make(n))
                    seen[status] += 1
            except (OSError, EOFError, IndexError):
                seen[0] += 1
                await asyncio.sleep(0.1)

    async def connections(half: int) -> None:
        await asyncio.wait([asyncio.create_task(connection(i)) for i in range(half, at_once, 2)], timeout=seconds + 1)

    def run(half: int) -> None:
        os.nice(5)
        asyncio.run(connections(half))
        results.put(seen)

    for half in range(2):
        _fork(rig, run, half)
    return lambda: sum((results.get() for _ in range(2)), Counter())


class Strangers:
    """The part of a lane's cores that other programs, or the machine's host, have taken since this was made."""

    def __init__(self, lane: Lane) -> None:
        self._cores = {f"cpu{core}" for core in lane.node_cores + lane.load_cores}
        self._began, self._before = now(), self._ticks()

    def _ticks(self) -> dict[str, int]:
        """What each core has worked, and as negatives what each process of this test has."""
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ticks = {row[0]: sum(int(row[column]) for column in (1, 2, 3, 8)) for row in rows if row[0] in self._cores}
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                fields = path.read_text().rpartition(")")[2].split()
                if int(fields[3]) == os.getsid(0):
                    ticks[str(path)] = -int(fields[11]) - int(fields[12])
        return ticks

    def share(self) -> float:
        taken = sum(ticks - self._before.get(name, 0) for name, ticks in self._ticks().items())
        return taken / os.sysconf("SC_CLK_TCK") / (now() - self._began) / len(self._cores)


def judge_rounds(play: Callable[[], tuple[bool | None, str]]) -> None:
    """Plays rounds, which each say whether a promise was kept, or None if the machine was too noisy to tell.

    Two that keep it are enough. One that breaks it may be a stall of the machine, but then four must keep it.
    """
    verdicts: list[bool | None] = []
    figures: list[str] = []
    while verdicts.count(False) < 2 and verdicts.count(True) < 2 + 2 * verdicts.count(False):
        if verdicts.count(None) == 3:
            missed(f"the machine was too noisy: {'; '.join(figures)}")
        verdict, figure = play()
        verdicts.append(verdict)
        figures.append(figure)
    expect(verdicts.count(False) < 2, "; ".join(figures))


def expect_within_2x(
    rig: Rig, site: Site, make: Callable[[int], bytes], at_once: int, stretches: Sequence[float] = (5, 5)
) -> None:
    """Promise 6: in each of these stretches from a flood's start, quiet teams' median is within 2x of unloaded.

    That is the mean of the medians right before and after the round. A round over 2x says nothing if other programs took
    a tenth of the cores, or if the machine's speed changed: those medians are a third apart, and the worse would excuse it.
    Otherwise one over 4x for three seconds is no stall of the machine, and no other round makes up for it.
    """
    quiet = Quiet(rig, site)
    time.sleep(4)
    unloaded = [quiet.median_ms(3)]

    def play() -> tuple[bool | None, str]:
        statuses = flood(rig, site, make, at_once, sum(stretches), first=len(unloaded) * 40_000)
        strangers = Strangers(rig.lane)
        during = [quiet.median_ms(seconds) for seconds in stretches]
        taken, seen = strangers.share(), statuses()
        time.sleep(1)
        unloaded.append(quiet.median_ms(3))
        better, worse = sorted(unloaded[-2:])
        times = " ".join(f"{ms:.1f}" for ms in during)
        print(f"{unloaded[-2]:.1f}, {times}, {unloaded[-1]:.1f} ms; others took {taken:.0%}; the flood got {seen}")
        assert seen.total() > seen[0], "the flood got no reply"
        if worse == math.inf:
            raise Fault("quiet teams were refused while there was no flood")
        factor = max(during) / statistics.mean((better, worse))
        figure = f"others' median was {factor:.1f}x unloaded"
        if factor > 2 and (taken > 0.1 or (worse > better * 4 / 3 and max(during) <= 2 * worse)):
            return None, figure
        if any(seconds >= 3 and ms > 4 * worse for seconds, ms in zip(stretches, during, strict=True)):
            raise Fault(figure)
        return factor <= 2, figure

    judge_rounds(play)


class Row(NamedTuple):
    """Ten seconds of a fleet's run."""

    second: int
    megabytes_a_second: int
    p50_ms: int
    p99_ms: int
    refusals: int


class Fleet:
    """`tidewrack-harness fleet`, from beside the binary. `began` is its second 0."""

    def __init__(self, site: Site, *args: object) -> None:
        self._site, start = site, int(time.time()) + 6
        self.began = now() + start - time.time()
        urls = ",".join(f"http://127.0.0.1:{port}" for port in site.ports)
        harness = Path(site.binary).with_name("tidewrack-harness")
        assert harness.exists(), f"build {harness}"
        argv = [harness, "fleet", "--urls", urls, "--out", site.dir / "report.json", "--start-at", start]
        site.spawn("fleet", site.lane.load_cores, [*argv, "--scan", "0.1GB", *args])

    def rows(self, seconds: float, through: int) -> list[Row]:
        """Waits for the run's end, or for its second `seconds`. The rows go at least to the second `through`."""
        wait(lambda: self._site.has_exited("fleet"), self.began + seconds - now())
        is_late = not self._site.has_exited("fleet")
        self._site.kill("fleet")
        log = self._site.log("fleet")
        rows = [Row(*map(int, row)) for row in re.findall(r"^ +(\d+) +(\d+) +(\d+) +(\d+) +(\d+)", log, re.MULTILINE)]
        print(*rows, sep="\n")
        if not any(row.second >= through for row in rows):
            assert is_late or "Usage:" not in log, log
            missed(f"the fleet made no report on this machine: {log[-200:]}")
        return rows

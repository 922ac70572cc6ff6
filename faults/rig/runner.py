"""Runs each fault test in a pytest process of its own, with its own ports, the longest first.

Most tests wait more than they work, and share a quarter of the cores, or all if only they run. The others run apart,
with cores to themselves and the optimized binary, and are skipped on a machine with too few.
"""

import argparse
import contextlib
import io
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import pytest

from .lane import PORTS, Lane
from .timing import now
from .verdict import MISSED

FOLDER = Path(__file__).parent.parent
LIMIT_SECONDS = 1200
TRIES_TO_FIRE = 3


@dataclass
class Job:
    test: str
    seconds: int = 15
    cores: int = 0
    load_cores: int = 1
    ports: int = PORTS
    speed: str = "no"
    misses: int = 0

    @property
    def kind(self) -> str:
        if self.cores:
            return "apart"
        return "scripts" if self.test.startswith("test_scripts.py") else "shared"


class Collector:
    def __init__(self) -> None:
        self.jobs: list[Job] = []

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        for item in session.items:
            takes, speed = item.get_closest_marker("takes"), item.get_closest_marker("speed")
            job = Job(item.nodeid, *takes.args, **takes.kwargs) if takes else Job(item.nodeid)
            job.speed = speed.args[0] if speed else "no"
            self.jobs.append(job)


def collect(args: argparse.Namespace) -> list[Job]:
    collector, said = Collector(), io.StringIO()
    with contextlib.redirect_stdout(said):
        code = pytest.main([str(FOLDER), "--co", "-k", args.k], [collector])
    if code:
        sys.exit(said.getvalue())
    left_out = {"never": "only", "only": "no"}.get(args.speed)
    jobs = [job for job in collector.jobs if (not args.only or job.kind in args.only) and job.speed != left_out]
    return sorted(jobs, key=lambda job: -job.seconds * max(job.cores, 1))


def cores_of(process: int) -> set[int]:
    """Where a process may run, until it has ended."""
    with contextlib.suppress(ProcessLookupError):
        return os.sched_getaffinity(process)
    return set()


class Running:
    def __init__(self, job: Job, lane: Lane) -> None:
        self.job, self.lane, self.began = job, lane, now()
        self.scratch = tempfile.TemporaryDirectory(prefix="faults-")
        self.report, self.output = Path(self.scratch.name, "report.xml"), Path(self.scratch.name, "output")
        # The start of pytest takes a second of CPU time, and the idlest cores would be those of a timed test.
        pinned = ["taskset", "-c", ",".join(map(str, lane.node_cores + lane.load_cores))]
        with self.output.open("w") as output:
            self.process = subprocess.Popen(
                [*pinned, sys.executable, "-m", "pytest", "-qs", "--tb=short", f"--junitxml={self.report}", job.test],
                cwd=FOLDER,
                env={**os.environ, **lane.environment(), "TMPDIR": self.scratch.name},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )

    def is_over(self) -> bool:
        return self.process.poll() is not None or now() > self.began + LIMIT_SECONDS

    def outcome(self) -> tuple[str, str]:
        """A word for how it ended, and the reason if it was expected to fail or was skipped."""
        if self.process.returncode != 0:
            return "failed", ""
        skipped = ElementTree.parse(self.report).find(".//skipped")
        if skipped is None:
            return "passed", ""
        return "xfailed" if skipped.get("type") == "pytest.xfail" else "skipped", skipped.get("message", "")

    def close(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        self.scratch.cleanup()


class Schedule:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.waiting = args, collect(args)
        self.running: list[Running] = []
        self.cores = sorted(os.sched_getaffinity(0))
        is_mixed = any(job.cores for job in self.waiting)
        self.shared = self.cores[: max(4, len(self.cores) // 4)] if is_mixed else self.cores
        self.tally: Counter[str] = Counter()
        self.failed: list[str] = []
        self.missed: list[str] = []

    def free_lane(self, job: Job) -> Lane | None:
        args, ports = self.args, {each.lane.port + n for each in self.running for n in range(0, each.job.ports, PORTS)}
        port = next(at for at in range(args.port, 1 << 16, PORTS) if ports.isdisjoint(range(at, at + job.ports, PORTS)))
        sharing = sum(not each.job.cores for each in self.running)
        settings = args.format_2, None if job.speed == "no" else args.speed != "never"
        if not job.cores:
            has_room = sharing < (args.jobs or 2 * len(self.shared))
            return Lane(args.binary, port, self.shared, self.shared, *settings) if has_room else None
        taken = {core for each in self.running for core in each.lane.node_cores + each.lane.load_cores}
        taken.update(*map(cores_of, args.beside))
        if any(not each.cores for each in self.waiting):
            taken.update(self.shared)
        own = [core for core in self.cores if core not in taken][: job.cores]
        if len(own) < job.cores:
            return None
        return Lane(args.optimized or args.binary, port, own[: -job.load_cores], own[-job.load_cores :], *settings)

    def note(self, job: Job, word: str, detail: str) -> None:
        self.tally[word] += 1
        if word == "failed":
            self.failed.append(job.test)
        print(f"{word:8}{job.test} ({detail})", flush=True)

    def judge_miss(self, job: Job) -> str:
        """A test that reached no verdict may start again, or fail."""
        job.misses += 1
        if not self.args.must_fire:
            self.missed.append(job.test)
            return "skipped"
        if job.misses == TRIES_TO_FIRE:
            return "failed"
        self.waiting.append(job)
        return "again"

    def step(self) -> None:
        for job in list(self.waiting):
            if job.cores > len(self.cores):
                self.waiting.remove(job)
                self.note(job, "skipped", f"needs {job.cores} cores")
            elif lane := self.free_lane(job):
                self.waiting.remove(job)
                self.running.append(Running(job, lane))
        for each in [each for each in self.running if each.is_over()]:
            word, reason = each.outcome()
            if word == "skipped" and MISSED in reason:
                word = self.judge_miss(each.job)
            self.note(each.job, word, f"{now() - each.began:.0f} s{reason and ', '}{reason}")
            if word == "failed" or self.args.verbose:
                print(each.output.read_text(errors="replace"), flush=True)
            each.close()
            self.running.remove(each)

    def run(self) -> None:
        try:
            while self.waiting or self.running:
                self.step()
                time.sleep(0.2)
        finally:
            for each in self.running:
                each.close()


def main() -> int:
    parser = argparse.ArgumentParser("faults/run", description=__doc__)
    path = os.path.abspath
    parser.add_argument("binary", type=path)
    parser.add_argument("--optimized", type=path, help="a release build, with tidewrack-harness beside it")
    parser.add_argument("--format-2", type=path, help="a build of commit 751130b, for the tests that run one")
    parser.add_argument("-k", default="", help="only the tests that match, as for pytest")
    parser.add_argument(
        "--only",
        nargs="+",
        choices=["apart", "scripts", "shared"],
        help="only the tests with cores of their own, the other scripts, or the rest",
    )
    parser.add_argument(
        "--speed",
        choices=["also", "never", "only"],
        default="also",
        help="`never` judges no speed, and leaves out the tests of nothing else; `only` runs just the tests that judge it",
    )
    parser.add_argument(
        "--beside",
        type=int,
        nargs="*",
        default=[],
        metavar="PID",
        help="tests that run apart keep off these processes' cores while they live",
    )
    parser.add_argument("--jobs", type=int, help="how many tests share cores at a time (two for each core)")
    parser.add_argument("--port", type=int, default=12000, help=f"each running test takes {PORTS} or more from here on")
    parser.add_argument(
        "--must-fire", action="store_true", help=f"a test fails if its trigger does not fire in {TRIES_TO_FIRE} tries"
    )
    parser.add_argument("-v", "--verbose", action="store_true", help="show each test's output")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    schedule, began = Schedule(args), now()
    schedule.run()
    for test in schedule.missed:
        print(f"MISSED  {test}")
    for test in schedule.failed:
        print(f"FAILED  {test}")
    counts = ", ".join(f"{schedule.tally[word]} {word}" for word in ("passed", "failed", "xfailed", "skipped"))
    print(f"{counts} in {now() - began:.0f}s")
    return int(schedule.tally["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())

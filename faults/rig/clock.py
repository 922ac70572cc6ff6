"""Clocks that are wrong, or run fast for faults that take too many minutes. They need libfaketime."""

import time
from pathlib import Path

import pytest


def _faked(how: str) -> list[str]:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None) or pytest.skip("needs libfaketime")
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={how}"]


def shifted(by: str) -> list[str]:
    """A command under which a process has a date that is off by so much, such as `-30d`."""
    return [*_faked(by), "FAKETIME_DONT_FAKE_MONOTONIC=1"]


class FastClock:
    """The time of the processes that are started under `command` right after this is made."""

    def __init__(self, speed: int) -> None:
        self.speed, self._began = speed, time.time_ns()
        self.command = _faked(f"+0 x{speed}")

    def time_ns(self) -> int:
        return self._began + self.speed * (time.time_ns() - self._began)

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds / self.speed)

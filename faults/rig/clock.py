"""Clocks that run fast, for faults that take too many minutes. It needs libfaketime."""

import time
from pathlib import Path

import pytest


class FastClock:
    """The time of the processes that are started under `command` right after this is made."""

    def __init__(self, speed: int) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None) or pytest.skip("needs libfaketime")
        self.speed, self._began = speed, time.time_ns()
        self.command = ["env", f"LD_PRELOAD={library}", f"FAKETIME=+0 x{speed}"]

    def time_ns(self) -> int:
        return self._began + self.speed * (time.time_ns() - self._began)

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds / self.speed)

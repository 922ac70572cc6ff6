"""Waiting, and threads whose errors reach the test."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")
now = time.monotonic


def wait(test: Callable[[], object], seconds: float, step: float = 0.25) -> bool:
    """Whether `test` came true in time."""
    end = now() + seconds
    while not test():
        if now() > end:
            return False
        time.sleep(step)
    return True


def sleep_until(due: float) -> None:
    time.sleep(max(0, due - now()))


def background(work: Callable[..., T], *args: object) -> Future[T]:
    """Runs `work` on a thread that does not keep the process alive."""
    outcome: Future[T] = Future()

    def run() -> None:
        try:
            outcome.set_result(work(*args))
        except BaseException as error:  # noqa: BLE001 - whoever asks for the result gets it
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def side_by_side(count: int, work: Callable[[int], T]) -> list[T]:
    running = [background(work, i) for i in range(count)]
    return [each.result() for each in running]

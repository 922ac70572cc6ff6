"""How a test ends. `expect` judges the product; a plain `assert` checks the setup, and no marker excuses it."""

from typing import NoReturn

import pytest

from .lane import Lane

bug = pytest.mark.bug
only_speed = pytest.mark.speed("only")
also_speed = pytest.mark.speed("also")
takes = pytest.mark.takes
MISSED = "the trigger did not fire: "


class Fault(Exception):
    """The product broke a promise."""


def expect(kept: object, figure: str) -> None:
    print(figure)
    if not kept:
        raise Fault(figure)


def expect_in_time(kept: object, figure: str) -> None:
    """For a test marked `also_speed`: the verdict that a slow machine can fail. `--speed never` only prints it."""
    judges_speed = Lane.from_environment().judges_speed
    assert judges_speed is not None, "mark the test, or CI's step `speed` will not run it"
    expect(kept or not judges_speed, figure)


def missed(why: str) -> NoReturn:
    """Ends a test whose trigger depends on a race or on the machine's speed, and did not fire."""
    pytest.skip(MISSED + why)

"""How a test ends. `expect` judges the product; a plain `assert` checks the setup, and no marker excuses it."""

from typing import NoReturn

import pytest

bug = pytest.mark.bug
takes = pytest.mark.takes
MISSED = "the trigger did not fire: "


class Fault(Exception):
    """The product broke a promise."""


def expect(kept: object, figure: str) -> None:
    print(figure)
    if not kept:
        raise Fault(figure)


def missed(why: str) -> NoReturn:
    """Ends a test whose trigger depends on a race or on the machine's speed, and did not fire."""
    pytest.skip(MISSED + why)

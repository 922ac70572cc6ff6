"""The fixtures of the fault tests, and what their markers mean."""

import os
from collections.abc import Iterator

import pytest

from rig import Fault, Rig
from rig.lane import Lane
from rig.network import Network, own_network


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        for bug in item.iter_markers("bug"):
            item.extra_keyword_matches.add(f"bug{bug.args[0]}")
            strict = bug.kwargs.get("strict", False)
            item.add_marker(pytest.mark.xfail(reason=f"bug {bug.args[0]}", raises=Fault, strict=strict))


@pytest.fixture
def rig() -> Iterator[Rig]:
    lane = Lane.from_environment()
    os.sched_setaffinity(0, lane.load_cores)
    with Rig(lane) as made:
        yield made


@pytest.fixture
def network() -> Iterator[Network]:
    """A network namespace for the test and all that it starts."""
    with own_network() as made:
        yield made

"""Looking into, and damaging, the files of running nodes and stores."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path


def _contents(folder: Path) -> Iterator[tuple[str, bytes]]:
    """The files below `folder`, which may come and go meanwhile."""
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                yield str(path.relative_to(folder)), path.read_bytes()


def holding(folder: Path, text: bytes) -> list[str]:
    """The files below `folder` that contain `text`."""
    return [path for path, content in _contents(folder) if text in content]


def matches(folder: Path, pattern: bytes) -> dict[str, set[bytes]]:
    """What `pattern` finds in each file below `folder`."""
    return {path: set(re.findall(pattern, content)) for path, content in _contents(folder)}


def overwrite(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def flip_bit(path: Path, offset: int) -> None:
    overwrite(path, offset, bytes([path.read_bytes()[offset] ^ 1]))

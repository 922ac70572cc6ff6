"""Looking into, and damaging, the files of running nodes and stores."""

import contextlib
import os
from pathlib import Path


def holding(folder: Path, text: bytes) -> list[str]:
    """The files below `folder` that contain `text`. Files may come and go meanwhile."""
    found = []
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                if text in path.read_bytes():
                    found.append(str(path.relative_to(folder)))
    return found


def overwrite(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def flip_bit(path: Path, offset: int) -> None:
    overwrite(path, offset, bytes([path.read_bytes()[offset] ^ 1]))

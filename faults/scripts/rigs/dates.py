"""One date for all processes of a `Lab`, which a script can step while they run. It needs libfaketime."""

import os
import time
from pathlib import Path

from .backups import ENV
from .base import libfaketime


def shared_date(lab):
    """Returns a function that sets the date's offset, such as "+40d", and waits until all have read it."""

    def date(offset):
        Path(lab.dir, "next").write_text(offset)
        os.rename(lab.dir + "/next", lab.dir + "/date")
        time.sleep(2.5)

    date("+0")
    lib = libfaketime()
    ENV.update(LD_PRELOAD=lib, FAKETIME_TIMESTAMP_FILE=lab.dir + "/date")
    ENV.update(FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1")
    return date

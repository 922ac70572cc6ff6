"""For scripts about what goes wrong only before format 6. LAST_RELEASE names a binary of 0.3.0."""

import signal

from rigs.backups import BIN, Nodes
from rigs.base import CONTROL, E, untested


def last_release():
    return E("LAST_RELEASE") or untested("LAST_RELEASE names no binary of 0.3.0")


def in_format_5(lab, bucket, flags=()):
    """One node of this build, in a cluster of one ledger group that 0.3.0 founded. CONTROL=1 raises its format."""
    c = Nodes(lab, bucket, 1, bin=last_release(), flags=["--ledger-groups", 1, *flags])
    c.stop(how=signal.SIGTERM)
    c.bin = BIN
    c.start()
    assert c.ready(), "the node did not start: " + c.logs()
    if CONTROL:
        status, said = lab.cli("upgrade", "--yes", "--url", c.url)
        assert status == 0, said
    return c

"""For scripts about what goes wrong only before format 6. FORMAT_5 names a binary of 0.3.0."""

import signal

from rigs.backups import BIN, Nodes
from rigs.base import CONTROL, E, untested


def format_5():
    return E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")


def in_format_5(lab, bucket, flags=()):
    """One node of this build, in a cluster of one ledger group that 0.3.0 founded. CONTROL=1 raises its format."""
    c = Nodes(lab, bucket, 1, bin=format_5(), flags=["--ledger-groups", 1, *flags])
    c.stop(how=signal.SIGTERM)
    c.bin = BIN
    c.start()
    assert c.ready(), "the node did not start: " + c.logs()
    if CONTROL:
        status, said = lab.cli("upgrade", "--yes", "--url", c.url)
        assert status == 0, said
    return c

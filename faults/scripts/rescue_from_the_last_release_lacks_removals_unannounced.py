"""Promised (docs/recovery.md): the rescue "moves every span, annotation and removal of one that only the old nodes hold".
Release 0.3.0 (FORMAT_5) lists no removals, so its nodes must first be started with this one.

Goes wrong: `export --unsealed` does not say so, or still lacks the removal afterwards.
"""

from rigs.backups import BIN, Lab, Nodes, Store
from rigs.base import E, untested, verdict, wait


def annotate(value):
    c.must("POST", "/v1/annotations", key, {"annotations": [{"trace_id": f"{1:032x}", "name": "n", "value": value}]})


def export():
    status, said = lab.cli("export", "--unsealed", "--url", c.url, "--key", key)
    assert status == 0, said
    return "warned" if "Warning" in said else "whole" if '"value":null' in said else "silently short"


with Lab() as lab:
    bucket, old = Store(lab).url + "/live", E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")
    c = Nodes(lab, bucket, 1, bin=old, flags=["--ledger-groups", 1, "--seal-after", "10min"])
    key = c.team("a")
    annotate(1)
    c.flush()
    annotate(None)
    first = export()
    c.stop()
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    Nodes(lab, bucket, 1)
    c.bin = BIN
    c.start()
    wait(lambda: c.ask("GET", "/readyz", "", tries=1)[0] == 503, 20)
    second = export()
    verdict((first, second) != ("warned", "whole"), f"the export is {first}, and after the restart {second}")

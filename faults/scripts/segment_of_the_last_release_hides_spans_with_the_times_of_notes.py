"""Promised (docs/promises.md): an acknowledged span stays, and searches equal a scan.

The sample is a bucket in which release 0.2.0 saved a span that starts after 2262 and has the end of annotations, beside
an ordinary one, in two teams. Release 0.3.0 sealed them, in team b with annotations, some of them replaced or removed.
It is restored and raised. With `write_sample` as its second argument, and those releases in FORMAT_4 and FORMAT_5,
this makes the sample.

Went wrong: no search finds the odd span.
"""

import shutil
import sys
import tarfile
from pathlib import Path

from rigs.backups import Lab, Nodes, Store
from rigs.base import PORT, E, span, verdict, wait

SAMPLE = Path(__file__).parents[1] / "samples/odd-times-v5.tar.xz"
END = int.from_bytes(b"\x00notes\x9e\x37", "big")


def write_sample():
    c = Nodes(lab, bucket, 1, bin=E("FORMAT_4"), flags=["--ledger-groups", 1, "--seal-after", "10min"])
    for key in [c.team("a"), c.team("b")]:
        c.put(key, [span(7, 1, {"text": "hello"}, start=2**64 - 1, end=END), span(7, 2, {"text": "hello"})])
        assert c.count(key, "hello") == 2
    c.stop()
    c.bin = E("FORMAT_5")
    c.start()
    assert c.ready()
    for values in [{"n": 1, "kept": "yes", "removed": True}, {"n": 2, "removed": None}]:
        notes = [{"trace_id": f"{7:032x}", "name": name, "value": value} for name, value in values.items()]
        c.must("POST", "/v1/annotations", key, {"annotations": notes})
        c.flush()
    assert c.compact()
    c.stop()
    with tarfile.open(SAMPLE, "w:xz") as archive:
        archive.add(f"{lab.dir}/store{PORT}/live", "live")


def counts():
    return [c.count(a, "hello"), *(c.count(b, q) for q in ["hello", "@note.n:=2 @note.kept:yes", "@note.n:=1"])]


with Lab() as lab:
    if sys.argv[2:] != ["write_sample"]:
        shutil.unpack_archive(SAMPLE, f"{lab.dir}/store{PORT}")
    bucket = Store(lab).url + "/live"
    if sys.argv[2:] == ["write_sample"]:
        write_sample()
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    c = Nodes(lab, bucket, 1)
    a, b = (c.admin("POST", f"/teams/{team}/keys", {"scope": "read"})["api_key"] for team in "ab")
    before = c.must("GET", "/v1/annotations", b)["annotations"]
    assert len(before) == 2, before
    assert lab.cli("upgrade", "--yes", "--url", c.url)[0] == 0
    wait(lambda: counts() == [2, 2, 2, 0], 60)
    assert c.compact()
    after = c.must("GET", "/v1/annotations", b)["annotations"]
    verdict(counts() != [2, 2, 2, 0] or after != before, f"searches count {counts()}, and the annotations are {after}")

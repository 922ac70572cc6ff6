"""Promised (docs/promises.md): an acknowledged span stays, and searches equal a scan.

The sample is a bucket in which release 0.2.0 saved a span that starts after 2262 and has the end of annotations, beside
an ordinary one. Release 0.3.0 sealed them. It is restored, raised and merged. With `write_sample` as its second argument,
and those releases in FORMAT_4 and LAST_RELEASE, this makes the sample.

Goes wrong: no search finds the odd span.
"""

import shutil
import sys
import tarfile
from pathlib import Path

from rigs.backups import Lab, Nodes, Store
from rigs.base import PORT, E, span, verdict

SAMPLE = Path(__file__).parents[1] / "samples/odd-times-v5.tar.xz"
END = int.from_bytes(b"\x00notes\x9e\x37", "big")


def write_sample():
    c = Nodes(lab, bucket, 1, bin=E("FORMAT_4"), flags=["--ledger-groups", 1, "--seal-after", "10min"])
    key = c.team("a")
    c.put(key, [span(7, 1, {"text": "hello"}, start=2**64 - 1, end=END), span(7, 2, {"text": "hello"})])
    assert c.count(key, "hello") == 2
    c.stop()
    c.bin = E("LAST_RELEASE")
    c.start()
    assert c.ready()
    c.flush()
    c.stop()
    with tarfile.open(SAMPLE, "w:xz") as archive:
        archive.add(f"{lab.dir}/store{PORT}/live", "live")


with Lab() as lab:
    if sys.argv[2:] != ["write_sample"]:
        shutil.unpack_archive(SAMPLE, f"{lab.dir}/store{PORT}")
    bucket = Store(lab).url + "/live"
    if sys.argv[2:] == ["write_sample"]:
        write_sample()
    status, said = lab.cli("restore", "--store-url", bucket, "--yes")
    assert status == 0, said
    c = Nodes(lab, bucket, 1)
    key = c.admin("POST", "/teams/a/keys", {"scope": "read"})["api_key"]
    assert lab.cli("upgrade", "--yes", "--url", c.url)[0] == 0 and c.compact()
    verdict(c.count(key, "hello") != 2, f"a search finds {c.count(key, 'hello')} of 2 spans")

"""The data of an earlier release is served from the first moment."""

import shutil
from contextlib import closing
from pathlib import Path

from rig import expect, takes
from rig.otlp import span
from rig.proxies import HOLD, StoreProxy

SAMPLE = Path(__file__).with_name("samples") / "bucket-v1"


def write_sample(rig, binary):
    """How the sample was made, with a build of 0.1.0: 80 MB of spans that compress to almost nothing."""
    site = rig.site(seeds=1, latency="0", fail=0, memory="4GiB", flags=["--ledger-groups", 1, "--seal-after", "10min"])
    site.serve(0, binary=binary)
    key = site.team("acme")
    for n in range(1, 81):
        site.put(key, [span(n, n, {"text": f"word{n} {'-' * 1_000_000}"})])
    site.flush()
    site.compact()
    site.flush()
    site.stop(0)
    shutil.copytree(site.store_folder() / "live", SAMPLE / "bucket")
    (SAMPLE / "api-key").write_text(key)


@takes(30)
def test_text_is_searched_before_the_segments_of_the_first_release_are_rewritten(rig):
    """The rewrite takes hours for a terabyte. Here the store holds back its upload instead."""
    site = rig.site(seeds=1, latency="0", fail=0)
    key = (SAMPLE / "api-key").read_text()
    shutil.copytree(SAMPLE / "bucket", site.store_folder() / "live")
    site.kill("store0")
    site.start_store()
    site.must("restore", "--store-url", site.bucket, "--yes")
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    proxy.rule = lambda method, target: HOLD if method in ("PUT", "POST") and "/data/" in target else None
    site.serve(0, bucket=proxy.url("/live"))
    assert site.count(key) == 80
    got = site.count(key, "word1", seconds=10)
    expect(got == 1, f"a lone search for a word gets: {got}")

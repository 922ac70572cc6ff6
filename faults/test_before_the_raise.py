"""What stays open while a cluster is in format 5."""

import shutil
import threading
import time

from rig import background, bug, expect, takes
from test_format_5 import SAMPLE, annotate, sample_site


def serve_sample(rig):
    site = sample_site(rig)
    site.kill("store0")
    shutil.unpack_archive(SAMPLE, site.dir)
    site.start_store()
    site.serve(0)
    assert site.admin("GET", "/status")["format"] == 5
    return site, (site.dir / "api-key").read_text()


@bug(333, strict=True)
@takes(20)
def test_a_longer_retention_in_format_5_outlasts_the_ledger_without_the_bucket(network, rig):
    site, _ = serve_sample(rig)
    short = 100 * 365 * 86400
    site.retain("acme", short)
    site.flush()
    site.outage(True)
    site.retain("acme", None)
    site.kill(0)
    shutil.rmtree(site.folder(0) / "ledger")
    site.outage(False)
    site.start(0)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)
    expect(site.status("acme")["retention_seconds"] is None, "the short retention is back")


@bug(408)
@takes(10)
def test_annotate_gets_its_turn_in_format_5(network, rig):
    site, key = serve_sample(rig)
    stop = threading.Event()

    def keep_updating():
        while not stop.is_set():
            annotate(site, key, 9, state=time.time())

    writers = [background(keep_updating) for _ in range(4)]
    try:
        time.sleep(1)
        done = site.cli("annotate", f"{9:032x}", "state", "mine", "--key", key, "--retry-for", "3s", node=0)
    finally:
        stop.set()
    [writer.result() for writer in writers]
    expect(done.returncode == 0, done.stderr)

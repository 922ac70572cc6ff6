"""The bucket is copied during a clean stop, and later one data folder is restored from that time."""

import shutil
from contextlib import closing

import pytest

from rig import bug, expect, takes, wait
from rig.otlp import batch
from rig.proxies import StoreProxy


def stopped_with_copies(rig):
    site = rig.quick_cluster()
    key = site.team("acme")
    site.put(key, batch(1, 1))
    site.flush()
    site.stop(0, 1, 2)
    shutil.copytree(site.folder(0), site.dir / "snapshot")
    site.kill("store0")
    shutil.copytree(site.store_folder() / "live", site.store_folder() / "copy")
    site.start_store()
    return site, key


def roll_back_node_0(site):
    site.wipe(0)
    shutil.copytree(site.dir / "snapshot", site.folder(0))


@takes(40)
def test_an_old_folder_does_not_pass_for_current_beside_the_bucket_from_before_a_move(rig):
    site, key = stopped_with_copies(rig)
    moved = site.store_url("copy")
    site.serve(0, 2, bucket=moved)
    site.at(2).put(key, batch(2, 20))
    site.kill(0, 2)
    roll_back_node_0(site)
    site.start(0, 1)
    early = site.at(1).count(key, seconds=10)
    expect(early == 21 or not isinstance(early, int), f"two nodes count {early} spans")
    site.kill(0, 1)
    site.serve(0, 1, 2, bucket=moved)
    expect(site.count(key) == 21, "spans are lost")


@takes(20)
@pytest.mark.parametrize("former", ["deleted", "the same bucket on another host"])
def test_a_majority_starts_on_a_new_url(rig, former):
    site, key = stopped_with_copies(rig)
    with closing(StoreProxy(site.spare_port, site.store_port())) as proxy:
        if former == "deleted":
            site.kill("store0")
            shutil.rmtree(site.store_folder() / "live")
            site.start_store()
        site.serve(0, 2, bucket=site.store_url("copy") if former == "deleted" else proxy.url("/live"))
        site.at(2).put(key, batch(2, 20))
        expect(site.at(0).count(key) == 21, "spans are missing")


@bug(338)
@takes(30)
def test_an_old_folder_does_not_pass_for_current_if_the_bucket_goes_back_with_it(rig):
    site, key = stopped_with_copies(rig)
    site.serve(0, 2)
    site.at(2).put(key, batch(2, 20))
    site.kill(0, 2, "store0")
    roll_back_node_0(site)
    shutil.rmtree(site.store_folder() / "live")
    (site.store_folder() / "copy").rename(site.store_folder() / "live")
    site.start_store()
    site.start(0, 1)
    early = site.at(1).count(key, seconds=15)
    site.start(2)
    assert wait(lambda: site.has_exited(2), 60) and "has served beside another copy" in site.log(2)
    expect(early == 21 or not isinstance(early, int), f"two nodes count {early} spans")

"""A data folder is taken from a node that is running."""

import shutil
import subprocess

import pytest

from rig import expect, takes, wait
from rig.otlp import batch


def emptied(site, node):
    for path in site.folder(node).rglob("[!.]*"):
        if path.is_file():
            path.unlink(missing_ok=True)


def replaced(site, node):
    site.folder(node).rename(site.dir / f"old{node}")
    site.folder(node).mkdir()


def without_journal(site, node):
    shutil.rmtree(site.folder(node) / "journal")


def mounted_over(site, node):
    inside = ["nsenter", "--mount", "--target", str(site.running[node].pid)]
    subprocess.run([*inside, "mount", "-t", "tmpfs", "x", site.folder(node)], check=True)


@pytest.mark.parametrize("lose", [emptied, replaced, without_journal, mounted_over])
def test_a_node_confirms_nothing_once_its_folder_is_lost(rig, lose):
    if lose is mounted_over and subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("needs root")
    site = rig.site(seeds=1, latency="0", fail=0)
    site.serve(0, under=["unshare", "--mount"] if lose is mounted_over else [])
    key = site.team("acme")
    site.put(key, batch(1, 1))
    lose(site, 0)
    reply = site.post(key, batch(2, 1))
    expect(not reply.ok, f"a write gets {reply}")
    has_ended = wait(lambda: site.has_exited(0), 20) and "while the node ran" in site.log(0)
    expect(has_ended, f"the node has ended, and said why: {has_ended}")


@takes(30)
def test_idle_nodes_that_are_emptied_in_turn_end_and_recover(rig):
    site = rig.quick_cluster()
    key = site.team("acme")
    site.put(key, batch(1, 10))
    for node in range(3):
        emptied(site, node)
        expect(wait(lambda node=node: site.has_exited(node), 20), f"node {node} must end")
        site.kill(node)
        site.serve(node)
    site.kill(0, 1, 2)
    site.serve(0, 1, 2)
    expect(site.count(key) == 10, "spans are lost")

"""The commands finish what the API can answer, also while one node fails."""

import json
import time
from contextlib import closing
from pathlib import Path

import pytest

from rig import background, expect, missed, now, side_by_side, takes, wait
from rig.api import PATIENCE
from rig.otlp import prose, span
from rig.proxies import LostDeletion, StoreProxy, Tripwire


def start_export(site, key, nodes, *more):
    output = site.dir / f"export-{len(nodes)}"
    argv = [site.binary, "export", "--url", site.urls(*nodes), "--key", key, *more]
    return site.spawn(output.name, site.lane.load_cores, argv, stdout=output), output


@takes(130)
def test_export_ends_though_a_node_pauses_in_the_middle_of_a_trace(rig):
    site = rig.quick_cluster()
    key, text = site.team("a"), prose(15000)
    for first in range(1, 1501, 30):
        site.put(key, [span(7, i, {"output.value": f"{i} {text}"}) for i in range(first, first + 30)])
    site.flush()
    # It searches on node 0, and reads from node 1.
    export, output = start_export(site, key, (0, 1, 2), "--retry-for", "20s")

    def written():
        return int(Path(f"/proc/{export.pid}/io").read_text().split()[3])

    wait(lambda: export.poll() is not None or written() > 20e6, 120, step=0.002)
    site.pause(1)
    ended = wait(lambda: export.poll() is not None, 100)
    spans = output.read_bytes().count(b'"spanId"')
    expect(ended, f"export ended within 100 s: {ended}; it wrote {spans} of 1500 spans")


@takes(115)
def test_export_keeps_its_pace_beside_a_paused_node(rig):
    """A wait for every third request would take hours. With the two healthy nodes alone, all takes about a second."""
    site = rig.quick_cluster()
    key = site.team("a")
    site.put(key, [span(i, i) for i in range(1, 2001)])
    site.flush()
    site.pause(2)
    time.sleep(5)
    export, output = start_export(site, key, (0, 1, 2))
    wait(lambda: export.poll() is not None, 100)
    traces = output.read_bytes().count(b"\n")
    expect(traces == 2000, f"export wrote {traces} of 2000 traces in at most 100 s")


@takes(30)
def test_export_writes_a_team_with_long_names(rig):
    """Pages of 10,000 hits are too large with names of 6 kB."""
    site = rig.quick_cluster()
    key = site.team("a")
    for first in range(1, 10001, 500):
        site.put(key, [span(i, i, name="SELECT " + prose(1000)) for i in range(first, first + 500)])
    site.flush()
    traces = site.cli("export", "--key", key, node=0).stdout.count(b"\n")
    expect(traces == 10000, f"export wrote {traces} of 10000 traces")


@pytest.mark.parametrize("command", [["search", "-n", 10000], ["export"], ["trace", f"{1:032x}"]], ids=lambda c: c[0])
def test_a_command_asks_another_node_when_a_reply_is_cut(rig, command):
    site = rig.quick_cluster()
    key = site.team("a")
    for first in range(1, 5000, 1000):
        site.put(key, [span(trace, i, name="x" * 1500) for i in range(first, first + 1000) for trace in (1, i + 1)])
    wire = rig.enter_context(closing(Tripwire(site.spare_port, site.port(0), 65536, site.running[0].kill)))
    code = site.cli(*command, "--url", f"{wire.url()},{site.urls(1, 2)}", "--key", key).returncode
    if not wait(lambda: site.has_exited(0), 20):
        missed("another node answered")
    expect(code == 0, f"{command[0]} exited with {code}")


class PausedRotation(StoreProxy):
    """Stands before a node. It pauses the others `delay` into the first rotation, until that has its reply."""

    def __init__(self, site, node, key, delay):
        self.site, self.node, self.key, self.delay = site, node, key, delay
        self.first = None
        self.was_committed = False
        super().__init__(site.spare_port, site.port(node))

    def _pass_on(self, request):
        if self.first is not None or not request[1].endswith("/rotate"):
            return self._send(*request)
        self.first, others = 0, {0, 1, 2} - {self.node}
        reply = background(self._send, *request)
        time.sleep(self.delay)
        self.site.pause(*others)
        self.first = reply.result()[0]
        self.site.resume(*others)
        if self.first == 503:
            self.was_committed = wait(lambda: self.site.search(self.key).status == 401, 2)
        return reply.result()


@takes(90)
def test_a_rotation_that_fails_leaves_the_old_key_working(rig):
    """The majority pauses after the key's look-up, so the change commits though it gets a 503."""
    site = rig.site(flags=["--ledger-groups", 1], latency="0", fail=0)
    site.serve(0, 1, 2)
    site.team("acme")
    end, left, delay = now() + 300, [0, 1, 2], 0.01
    while left and now() < end:  # One of them leads the group.
        node = left[0]
        old = site.admin("POST", "/teams/acme/keys", {"scope": "full"})
        with closing(PausedRotation(site, node, old["api_key"], delay)) as proxy:
            rotation = site.cli("key", "rotate", "acme", old["id"], "--url", proxy.url())
        if rotation.returncode:
            got = site.at(node).count(old["api_key"])
            expect(got == 0, f"the rotation failed, and the old key gets: {got}")
        else:
            got = site.at(node).count(rotation.stdout.decode().strip())
            expect(got == 0, f"the rotation succeeded, and the new key gets: {got}")
        assert site.ready(0, 1, 2)
        # The pause came too late if the rotation was answered, and else too early.
        delay *= 0.8 if proxy.first == 200 else 2
        left = left[proxy.was_committed :]
    if left:
        missed(f"no rotation through {left} was committed after a 503 in five minutes")


@pytest.mark.parametrize("kind", ["key", "team"])
def test_a_removal_whose_reply_is_lost_succeeds_and_a_mistyped_one_does_not(rig, kind):
    site = rig.quick_cluster()
    made = json.loads(site.must("team", "create", "acme", "--json", node=0))
    proxy = rig.enter_context(closing(LostDeletion(site.spare_port, site.port(0))))

    def remove(name):
        command = ("key", "revoke", "acme", name) if kind == "key" else ("team", "delete", name, "--yes")
        return site.cli(*command, "--url", proxy.url()).returncode

    code = remove(made["key_id"] if kind == "key" else "acme")
    assert proxy.has_cut and site.search(made["api_key"]).status == 401
    expect(code == 0, f"it took effect, and exited with {code}")
    proxy.has_cut = False
    expect(remove("0123456789ab") != 0, "a mistyped name passed for removed")


def test_a_repeated_request_does_not_print_a_revoked_key(rig):
    site = rig.quick_cluster()
    site.team("acme")
    create = ("key", "create", "acme", "--scope", "full", "--json", "--request-id", "one")
    site.must("key", "revoke", "acme", json.loads(site.must(*create, node=0))["id"], node=0)
    again = site.cli(*create, node=0)
    expect(again.returncode != 0 and b"revoked" in again.stderr, f"it printed {again.stdout!r}")


def test_imports_that_start_together_all_get_the_new_team(rig):
    site, codes = rig.site(), []
    site.start_up()
    assert wait((site.dir / "up/cluster.json").exists, PATIENCE)
    for team in "abc":
        command = ("import", "-", "--dir", site.dir / "up", "--team", team)
        side_by_side(4, lambda _, command=command: codes.append(site.cli(*command).returncode))
    site.stop("up")
    expect(codes == [0] * 12, f"they exited with {codes}")

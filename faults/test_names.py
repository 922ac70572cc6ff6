"""An address leads to another node than the one whose name it is."""

import contextlib
import itertools
import socket
import time

from rig import expect, side_by_side, takes, wait
from rig.otlp import batch
from rig.proxies import Link


class VirtualAddress(Link):
    """Passes each connection on to the next of some ports."""

    def __init__(self, port, targets):
        self.targets = itertools.cycle(targets)
        super().__init__(port, targets[0])

    def serve(self, client: socket.socket) -> None:
        self.target = next(self.targets)
        super().serve(client)


def expect_no_answers(alone, keys):
    answers = side_by_side(len(keys), lambda team: alone.count(keys[team], seconds=5))
    expect(not any(isinstance(answer, int) for answer in answers), f"one node of three answers {answers}")


@takes(40)
def test_a_node_that_has_changed_its_name_does_not_vote_under_the_old_one(rig):
    site = rig.quick_cluster()
    keys = site.teams(8)
    for key in keys:
        site.put(key, batch(1, 1))
    site.stop(2)
    site.wipe(2)
    site.serve(2, flags=["--host", "localhost"])
    # The groups give the new name its seats meanwhile.
    time.sleep(15)
    site.kill(0, 1)
    expect_no_answers(site.at(2), keys)


@takes(30)
def test_a_node_whose_address_leads_to_another_counts_as_down(rig):
    site = rig.quick_cluster()
    keys = site.teams(8)
    site.kill(2)
    with contextlib.closing(Link(site.peer_port(2), site.peer_port(1))):
        for key in keys:
            site.at(0, 1).put(key, batch(1, 1))
        site.kill(0)
        expect_no_answers(site.at(1), keys)
    site.serve(0, 2)
    expect([site.count(key) for key in keys] == [1] * len(keys), "spans are lost")


@takes(30)
def test_a_seed_may_be_another_spelling_or_a_virtual_address(rig):
    site = rig.quick_cluster()
    key = site.team("acme")
    site.put(key, batch(1, 10))
    ports = [site.peer_port(node) for node in range(3)]
    with contextlib.closing(VirtualAddress(site.spare_port, ports)):
        for seeds in [",".join(f"localhost:{port}" for port in ports), f"127.0.0.1:{site.spare_port}"]:
            site.kill(0, 1, 2)
            site.wipe(2)
            site.start(0, 1, 2, flags=["--seeds", seeds])
            expect(site.ready(0, 1, 2), f"with {seeds}: {site.at(2).readiness()}")
            expect(site.at(2).count(key) == 10, "spans are lost")
            site.start(3, flags=["--seeds", seeds], bucket=site.store_url("other"))
            is_refused = wait(lambda: site.has_exited(3), 60) and "another cluster" in site.log(3)
            expect(is_refused, f"a node with another bucket and {seeds} is refused: {is_refused}")
            site.kill(3)

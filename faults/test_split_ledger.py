"""Machines that are replaced, or return on old disks, never make a second ledger. These tests need root."""

import itertools
import shutil
import time

from rig import expect, missed, now, side_by_side, takes, wait
from rig.otlp import NOW, batch, span


@takes(70)
def test_replacing_a_machine_that_still_runs_loses_nothing(network, rig):
    """A new machine starts under the name x, while the peers keep their connections to the old. Then b loses its links
    to a and the old machine for 3 s, and so calls the new one, which gets a second vote under the same name."""
    a, b, old, new = range(4)
    names, addresses = "abxx", [f"127.0.1.{node + 1}" for node in range(4)]
    site = rig.site(disk_cache="256MiB", fail=0)
    hosts, peer_port = site.dir / "hosts", site.peer_port(0)
    network.forward({site.port(node): addresses[node] for node in range(4)})

    def give_names(*nodes):
        hosts.write_text("127.0.0.1 localhost\n" + "".join(f"{addresses[node]} {names[node]}\n" for node in nodes))

    def start(node):
        place = ["--host", names[node], "--bind", addresses[node], "--peer-port", peer_port]
        seeds = ",".join(f"{name}:{peer_port}" for name in "abx")
        site.start(node, flags=[*place, "--seeds", seeds], under=network.machine(node, hosts))

    give_names(a, b, old)
    for node in (a, b, old):
        start(node)
    assert site.ready(a, b, old)
    keys, numbers = site.teams(4), itertools.count(1)
    acknowledged = {key: set() for key in keys}

    def write(node, key):
        n = next(numbers)
        if site.at(node).post(key, [span(n, n)], timeout=8).ok:
            acknowledged[key].add(n)

    def lacking(node):
        """For each team, how many acknowledged spans a search lacks, or None if it is refused."""
        found = {key: site.at(node).span_ids(key, seconds=0) for key in keys}
        return [None if ids is None else len(acknowledged[key] - ids) for key, ids in found.items()]

    def client(i):
        while now() < end:
            write(i % 2, keys[i // 2])
            time.sleep(0.2)

    for key in keys:
        write(a, key)
    give_names(a, b, new)
    start(new)
    site.ready(a, b, new, seconds=6)
    network.drop((one, addresses[other], peer_port) for one, other in ((b, a), (a, b), (b, old), (old, b)))
    time.sleep(3)
    network.heal()
    time.sleep(5)
    end = now() + 15
    side_by_side(8, client)
    stale = lacking(a) + lacking(b)
    site.kill(old)
    site.ready(a, b, new, seconds=40)
    time.sleep(5)
    lost = lacking(a) + lacking(b) + lacking(new)
    expect(not any(stale) and set(lost) == {0}, f"searches lacked {stale}, and without the old machine {lost}")


@takes(150)
def test_two_old_disks_of_eight_do_not_start_the_founding_groups_again(network, rig):
    """Five new nodes take over the ledger, and one founder is replaced under its name. The other two founders return
    on disks from before the growth, and can't reach the new nodes for 6 s."""
    site, later, rolled_back, replaced = rig.site(), range(5), (7, 6), 5
    site.seeds = founders = [*rolled_back, replaced]
    founder = site.at(founders[0])

    def start(*nodes):
        for node in nodes:
            roles = "ingest,search,compact" if node in founders else "ledger,ingest,search"
            site.start(node, flags=["--roles", roles], under=network.machine(node))

    start(*founders)
    assert site.ready(*founders)
    keys = founder.teams(16)
    for key in keys:
        founder.put(key, batch(1, 5))
    founder.flush()
    time.sleep(7)
    for node in rolled_back:
        site.pause(node)
        shutil.copytree(site.folder(node), site.dir / f"old{node}")
        site.resume(node)
    start(*later)
    assert site.ready(*range(8))
    if not wait(lambda: not any(any(site.folder(node).glob("[lr]*/*.log")) for node in founders), 60):
        missed("the founders kept their votes")
    for key in keys:
        site.put(key, batch(10, 5))
    site.flush()
    site.kill(replaced)
    site.wipe(replaced)
    start(replaced)
    assert site.ready(*range(8))
    time.sleep(3)
    stale, acknowledged, numbers = [], [set() for _ in keys], itertools.count(100)

    def use(team):
        node = site.at(rolled_back[team % 2])
        while now() < end:
            reply = node.search(keys[team], 3, limit=0, count=True, end=str(NOW + 99))
            if reply.ok and reply.json["total"] != 10:
                stale.append(reply.json["total"])
            if node.post(keys[team], batch(n := next(numbers), 1), timeout=3).ok:
                acknowledged[team].add(n)
            time.sleep(0.05)

    for _ in range(6):
        site.kill(*rolled_back)
        site.wipe(*rolled_back)
        for node in rolled_back:
            shutil.copytree(site.dir / f"old{node}", site.folder(node))
        links = [link for pair in itertools.product(rolled_back, later) for link in (pair, pair[::-1])]
        network.drop((one, "127.0.0.1", site.peer_port(other)) for one, other in links)
        start(*rolled_back)
        end = now() + 6
        side_by_side(len(keys), use)
        network.heal()
        if stale:
            break
        site.ready(*range(8), seconds=20)
    time.sleep(12)
    site.kill(*rolled_back)
    time.sleep(4)
    found = [site.span_ids(key, seconds=4) for key in keys]
    lost = sum(len(sent - ids) for sent, ids in zip(acknowledged, found) if ids is not None)
    expect(not stale and not lost, f"{len(stale)} stale 200s, and {lost} acknowledged spans are gone")

"""One wrong clock neither expires a span nor keeps one."""

import time
from contextlib import closing

from rig import background, expect, takes, wait
from rig.clock import shifted
from rig.otlp import DAY, SECOND, request, span
from rig.proxies import StoreProxy


@takes(30)
def test_a_clock_that_goes_from_behind_to_ahead_expires_nothing(rig):
    """Bug 235. Only two clocks answer: the node's, which is right, and its gateway's."""
    behind, ahead = shifted("-30d"), shifted("+30d")
    site = rig.single(flags=["--replicas", 1])
    key = site.team("acme")
    site.retain("acme", 7 * 86400)
    site.put(key, [span(i + 1, 1, start=time.time_ns() - i * DAY // 20) for i in range(100)])
    for clock in behind, ahead:
        site.serve(1, flags=["--roles", "gateway"], under=clock)
        time.sleep(8)
        site.kill(1)
    left = site.count(key)
    expect(left == 100, f"{left} of 100 spans are left")


@takes(70)
def test_a_node_whose_clock_is_behind_brings_back_nothing_that_expired_during_a_stop(rig):
    """Bug 200. Teams keep 20 s, and the nodes are down for 45 s. A slow bucket holds the leaders' catching up back."""
    behind, site = shifted("-2d"), rig.site(fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.bucket = proxy.url("/live")
    site.serve(0, 1, 2)
    keys = {name: site.team(name) for name in ("read", "written")}
    for name, key in keys.items():
        site.retain(name, 20)
        start = time.time_ns() + 10 * SECOND
        site.put(key, [span(1, 1, start=start)])
    site.kill(0, 1, 2)
    time.sleep(45)
    proxy.rule = lambda _, target: time.sleep(2.5) if target.endswith("clock") else None
    site.start(0, under=behind)
    site.start(1, 2)
    read = background(site.count, keys["read"])
    late = site.ask("POST", "/v1/traces", keys["written"], request([span(2, 1, start=start)]))
    expect(read.result() == 0 and late.ok and bool(late.data), f"found: {read.result()}; a late span got {late}")


@takes(20)
def test_the_request_log_is_dated_by_most_clocks(rig):
    """Bug 321. One node's clock is a year behind, and one's a year ahead."""
    site = rig.site(fail=0)
    site.start(0, under=shifted("-365d"))
    site.start(1, under=shifted("+365d"))
    site.serve(2)
    ops, key = site.team("ops"), site.team("acme")
    site.retain("ops", 86400)
    site.admin("PUT", "/log", {"team": "ops"})
    began = time.time_ns()
    for node in range(3):
        site.at(node).count(key, f"asked{node}")
    times = {"start": str(began - 5 * SECOND), "end": str(time.time_ns() + 5 * SECOND)}
    for node in range(3):
        query = f"@tidewrack.query:=asked{node}"
        logged = wait(lambda query=query: site.count(ops, query, **times) in range(1, 100), 20)
        expect(logged, f"the log lacks what node {node} served")

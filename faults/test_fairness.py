"""One team's load costs other teams little, and a burst is served at the pace of its bottleneck."""

import contextlib
import functools
import http.client
import itertools
import os
import random
import socket
import statistics
import threading
import time
from collections import Counter, deque

import pytest

from rig import (
    also_speed,
    background,
    expect,
    expect_in_time,
    missed,
    now,
    only_speed,
    side_by_side,
    sleep_until,
    takes,
    wait,
)
from rig.client import PROTOBUF, call, open_trace, raw_post
from rig.load import Strangers, burst, expect_within_2x, judge_rounds, searching, steady
from rig.otlp import prose, random_ids, request, span
from rig.proxies import HOLD, StoreProxy

MARK = 0x1122334455667788


@also_speed
@takes(80, cores=4)
def test_a_burst_that_fills_the_link_to_the_store_is_answered(network, rig):
    """600 searches come within 3 s, obey their hints, and give up after 30 s. The link carries 25 MB/s."""
    site, asks = rig.cluster(disk_cache="0", flags=["--memory-cache", "2MB", "--segment-max-spans", 500]), []
    for key in site.teams(20):
        texts = [f"{prose(150)} {os.urandom(1500).hex(' ', 6)}" for _ in range(1500)]
        for first in range(0, 1500, 500):
            site.put(key, [span(i + 1, i + 1, {"text": texts[i]}) for i in range(first, first + 500)])
        asks += [(key, " ".join(texts[i].split()[146:152]), i + 1) for i in random.sample(range(1500), 40)]
    site.flush()
    time.sleep(3)
    random.shuffle(asks)
    network.narrow(site.store_port(), 25)
    searches = [raw_post("/v1/search", key, {"q": f'"{phrase}"'}) for key, phrase, _ in asks[:600]]
    began, strangers = now(), Strangers(rig.lane)
    replies = burst(site.ports, searches, within=3, patience=30)
    failed, taken = replies.count(None), strangers.share()
    figure = f"{failed} of 600 searches failed after 30 s of retries; the burst took {now() - began:.0f} s"
    for reply, (_, _, wanted) in zip(replies, asks):
        assert not reply or [int(hit["span_id"], 16) for hit in reply.json["hits"]] == [wanted], "a wrong answer"
    if failed and taken > 0.1:
        missed(f"other programs took {taken:.0%} of the cores, and {figure}")
    assert failed < 600, "no answer was checked"
    expect_in_time(not failed, figure)


def loud_team(site):
    key = site.team("loud")
    site.put(key, [span(i, i, {"text": prose(200)}) for i in range(1, 501)])
    return key


def with_new_ids(key, spans):
    """Makes requests of these spans, each under another trace id than MARK."""
    sent = raw_post("/v1/traces", key, request(spans))
    return lambda n: sent.replace(MARK.to_bytes(8, "big"), n.to_bytes(8, "big"))


@only_speed
@takes(55, cores=8, load_cores=2)
def test_searches_that_never_reach_a_door_do_not_slow_other_teams(rig):
    """They have 30,000 `fields`, and get a 400. Each node has cores of its own."""
    site = rig.cluster(apart=True)
    sent = raw_post("/v1/search", loud_team(site), {"q": "a", "fields": ["a"] * 30000})
    expect_within_2x(rig, site, lambda _: sent, 48)


@only_speed
@takes(55, cores=4, load_cores=2)
@pytest.mark.parametrize("mistake", ["revoked_key", "bad_query"])
def test_a_flood_of_mistakes_does_not_slow_other_teams(rig, mistake):
    """Three nodes share two cores."""
    site = rig.cluster()
    sent = raw_post("/v1/search", loud_team(site), {"q": "(" if mistake == "bad_query" else "a"})
    if mistake == "revoked_key":
        site.admin("DELETE", "/teams/loud")
    expect_within_2x(rig, site, lambda _: sent, 600)


@only_speed
@takes(55, cores=4, load_cores=2)
def test_a_flood_of_mcp_listings_does_not_slow_other_teams(rig):
    """Three nodes share two cores."""
    site = rig.cluster()
    sent = raw_post("/mcp", loud_team(site), {"jsonrpc": "2.0", "id": 1, "method": "tools/list"})
    sent = sent.replace(b"\r\n", b"\r\nAccept: application/json, text/event-stream\r\n", 1)
    expect_within_2x(rig, site, lambda _: sent, 192)


@only_speed
@takes(55, cores=4, load_cores=2)
def test_a_flood_of_valid_searches_does_not_slow_other_teams(rig):
    """Three nodes share two cores."""
    site = rig.cluster()
    sent = raw_post("/v1/search", loud_team(site), {"q": "a"})
    expect_within_2x(rig, site, lambda _: sent, 600)


@only_speed
@takes(35, cores=4, load_cores=2)
def test_the_start_of_a_flood_does_not_slow_other_teams(rig):
    """Its first second, after each pause in which the nodes forget it. Three nodes share two cores."""
    site = rig.cluster()
    sent = raw_post("/v1/search", loud_team(site), {"q": "a"})
    expect_within_2x(rig, site, lambda _: sent, 600, stretches=[1])


@only_speed
@takes(40, cores=5, load_cores=2)
def test_the_start_of_a_flood_of_large_writes_does_not_slow_other_teams(rig):
    """Its first second. Three nodes share three cores."""
    site, text = rig.cluster(), prose(7000)
    make = with_new_ids(loud_team(site), [span(MARK, i, {"text": text}) for i in range(1, 21)])
    expect_within_2x(rig, site, make, 96, stretches=[1])


@only_speed
@takes(50, cores=6, load_cores=3)
def test_a_flood_of_small_writes_does_not_slow_other_teams(rig):
    """One span a request, 600 at a time. Three nodes share three cores."""
    site = rig.cluster()
    make = with_new_ids(site.team("loud"), [span(MARK, 1, {"text": prose(200)})])
    expect_within_2x(rig, site, make, 600, stretches=[1, 3, 6])


@only_speed
@takes(50, cores=5, load_cores=2)
def test_a_flood_of_repeated_text_does_not_slow_other_teams(rig):
    """0.9 MB a request, 96 at a time. Three nodes share three cores."""
    site, text = rig.cluster(), prose(7000)
    make = with_new_ids(site.team("loud"), [span(MARK, i, {"text": text}) for i in range(1, 21)])
    expect_within_2x(rig, site, make, 96, stretches=[2, 8])


@takes(60, cores=3)
def test_a_slow_download_gets_no_reads_of_other_teams_refused(rig):
    """A client takes a trace of 150 MB at 1 MB/s."""
    site = rig.cluster()
    slow, other, node, text = site.team("slow"), site.team("other"), site.at(0), prose(8000)
    for first in range(0, 3000, 100):
        site.put(slow, [span(7, i + 1, {"input.value": f"{i} {text}"}) for i in range(first, first + 100)])
    site.put(other, [span(1, 1, {"output.value": prose(3_000_000)})])
    site.put(other, [span(3, 1, {"output.value": prose(750_000)})])
    site.put(other, [span(2, i + 2, {"text": f"small {prose(20)}"}) for i in range(10_000)])
    site.flush()
    reads = {
        "a span of 20 MB": lambda: node.once("GET", f"/v1/traces/{1:032x}/spans/{1:016x}", other, headers=PROTOBUF),
        "its values": lambda: node.once("GET", f"/v1/traces/{1:032x}/spans/{1:016x}/values", other),
        "a span of 5 MB": lambda: node.once("GET", f"/v1/traces/{3:032x}/spans/{1:016x}", other, headers=PROTOBUF),
        "a trace of 10,000 small spans": lambda: node.trace(other, 2, seconds=0),
        "a search for 10,000 hits": lambda: node.search(other, q="small", limit=10_000),
        "a search for 20": lambda: node.search(other, q="small"),
    }

    def works(read):
        reply = read()
        time.sleep(reply.retry_after if reply.status == 429 else 0)
        return reply.ok

    def refused_three_times():
        return [name for name, read in reads.items() if not sum(works(read) for _ in range(3))]

    def download():
        while data := link.recv(16384):
            time.sleep(len(data) / 1_000_000)

    if before := refused_three_times():
        missed(f"even without the download these are refused: {before}")
    link = rig.enter_context(socket.socket())
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    link.connect(("127.0.0.1", site.port(0)))
    link.sendall(f"GET /v1/traces/{7:032x} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {slow}\r\n\r\n".encode())
    background(download)
    time.sleep(10)
    refused = refused_three_times()
    expect(not refused, f"beside the download, another team was refused at every try: {refused}")


@takes(40, cores=3)
def test_slow_downloads_keep_neither_their_places_nor_the_room_for_a_giant_span(rig):
    """One team has twenty slow clients, and another has one whose span takes 120 MB to hold."""
    site = rig.single()
    many, giant, other = site.teams(3)
    site.put(many, [span(7, i + 1, {"text": f"{i} {'x' * 50_000}"}) for i in range(600)])
    site.put(giant, [span(7, 1, {"text": "x" * 60_000_000})])
    site.put(other, [span(1, 1, {"text": "x" * 20_000_000})])
    site.flush()

    def download(reply):
        with contextlib.suppress(OSError, ValueError, AttributeError, http.client.HTTPException):
            while data := reply.read(16384):
                time.sleep(len(data) / 1_000_000)

    for key in [giant, *[many] * 20]:
        reply = rig.enter_context(open_trace(site.port(0), key, 7))
        background(functools.partial(download, reply))
        time.sleep(0.3)
    time.sleep(3)
    places = site.metric('tidewrack_budget_used{budget="scan_places"}')
    read = site.trace(other, 1, seconds=6)
    expect(read.ok and places == 0, f"they kept {places:.0f} places, and another team's trace got {read.status}")


@also_speed
@takes(60, cores=4)
def test_rebuilding_giant_tails_does_not_stall_other_teams(rig):
    """Six teams send spans of 20 MB of random ids beside nine quiet ones, and a node is killed."""
    site = rig.cluster()
    loud, quiet, live = site.teams(6, "loud"), site.teams(9, "quiet"), site.at(0, 1)
    texts, stop = [random_ids(20_000_000) for _ in range(6)], threading.Event()
    waits, stale, acknowledged = deque(), [], dict.fromkeys(quiet, 0)

    def send_giants(key):
        for n in itertools.count(1):
            body = request([span(n, n, {"output.value": f"{n} {texts[n % 6]}"})])
            while not stop.is_set() and not live.post(key, body).ok:
                time.sleep(1)
            if stop.is_set():
                return
            live.search(key, q=texts[0][:16])

    def use_quietly(key, writes):
        for n in itertools.count(1):
            began, had, spans = now(), acknowledged[key], [span(n, n, {"text": f"quiet {prose(50)}"})]
            while True:
                reply = live.post(key, spans) if writes else live.search(key, q="quiet", count=True)
                waits.append(now() - began)
                if reply.ok:
                    break
                if stop.wait(0.5):
                    return
            if writes:
                acknowledged[key] += 1
            elif reply.json["total"] < had:
                stale.append((had, reply.json["total"]))
            if stop.wait(0.2):
                return

    users = [background(use_quietly, key, writes) for key in quiet for writes in (True, False)]
    time.sleep(3)
    for key in loud:
        background(send_giants, key)
    time.sleep(15)
    peak = site.peak_mib(2)
    site.kill(2)
    time.sleep(24)
    peak = max(peak, site.peak_mib(0), site.peak_mib(1))
    stop.set()
    for user in users:
        user.result()
    assert not stale, f"counts lacked acknowledged spans: {stale}"
    expect(peak <= 1024, f"the peak was {peak} MiB")
    expect_in_time(max(waits) <= 3, f"a quiet team waited {max(waits):.1f} s")


@takes(30, cores=3)
def test_giant_seals_that_wait_for_the_store_stop_no_other_teams_writes(rig):
    """Two such tails are more than all may take. Seals once kept theirs in use until their uploads had ended."""
    site = rig.site(seeds=1, latency="0", fail=0)
    proxy = rig.enter_context(contextlib.closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, bucket=proxy.url("/live"))
    loud, quiet = site.teams(4, "loud"), site.team("quiet")
    giants = [request([span(1, 1, {"output.value": random_ids(22_000_000)})]) for _ in loud]
    proxy.rule = lambda method, target: HOLD if method in ("PUT", "POST") and "/data/" in target else None
    sent = [background(site.put, key, giant) for key, giant in zip(loud, giants, strict=True)]
    if not wait(lambda: proxy.held and sum(each.done() for each in sent) >= 2, 120):
        missed("no giant seal waits")
    replies = []
    for n in range(1, 21):
        replies.append(site.post(quiet, [span(n, n, {"text": prose(50)})]))
        time.sleep(0.25)
    refused = [reply for reply in replies if not reply.ok]
    expect(not refused, f"{len(refused)} of 20 small writes were refused: {refused[:1]}")


@takes(60, cores=4)
def test_a_store_that_is_only_slow_gets_no_searches_refused(rig):
    """Nodes with empty caches get two searches a second, from a store that takes 100-600 ms."""
    site = rig.cluster(latency="0", fail=0, disk_cache="0")
    words = {key: [] for key in site.teams(6)}
    for segment in range(5):
        for key, known in words.items():
            texts = [os.urandom(3600).hex(" ", 6) for _ in range(300)]
            known += [text[:12] for text in texts]
            site.put(key, [span(segment * 1000 + i, i, {"text": text}) for i, text in enumerate(texts, 1)])
        site.flush()
    site.kill(0, 1, 2)
    site.serve(0, 1, 2)
    assert call(site.store_port(), "PUT", "/_faults", body={"latency_ms": "100-600"}).ok
    began, keys = now(), list(words)

    def search(n):
        sleep_until(began + n / 2)
        return site.at(n // 6 % 3).search(keys[n % 6], q=" OR ".join(random.sample(words[keys[n % 6]], 4))).status

    statuses = side_by_side(24, search)
    expect(set(statuses) == {200}, f"the searches got {statuses}")


@only_speed
@takes(50, cores=6, load_cores=3)
def test_a_steady_writer_is_not_refused_for_another_teams_search(rig):
    """Writes of one span go through one node, as fast as this machine takes them while searches hardly slow down.

    The writer's own searches show that, since nobody is held back for those.
    """
    site = rig.cluster(fail=0)
    writer, other = loud_team(site), site.team("other")
    site.put(other, [span(i, i, {"text": prose(200)}) for i in range(1, 501)])
    make, numbers = with_new_ids(writer, [span(MARK, 1, {"text": prose(100)})]), itertools.count(1000)

    def write(rate, seconds, searcher):
        """The numbers of the refused writes, and how many times the unloaded median each search took."""
        unloaded = statistics.median(searching(rig, site, searcher, 3)())
        during = searching(rig, site, searcher, seconds)
        statuses = steady(site.port(0), lambda _: make(next(numbers)), rate, seconds)
        factors = [took / unloaded for took in during()]
        print(f"{rate} a second got {Counter(statuses)}; {unloaded:.1f} ms became {statistics.median(factors):.1f}x")
        return [n for n, status in enumerate(statuses) if status != 200], factors

    def is_borne(rate):
        refused, factors = write(rate, 3, writer)
        return not refused and statistics.median(factors) <= 1.4

    rates = filter(is_borne, (3000, 2400, 1900, 1500, 1200))
    rate = None

    def play():
        nonlocal rate
        rate, strangers = rate or next(rates, None) or missed("the machine is too slow"), Strangers(rig.lane)
        refused, factors = write(rate, 6, other)
        figure = f"{len(refused)} of {6 * rate} writes were refused"
        if not refused:
            return True, figure
        # A writer is rightly held back once three searches in a row have taken twice as long.
        before, taken = factors[: 10 * refused[0] // rate], strangers.share()
        is_just = any(min(before[n : n + 3]) > 2 for n in range(len(before) - 2))
        print(f"others took {taken:.0%}; the searches before the first refusal:", *(f"{x:.1f}" for x in before))
        time.sleep(9)
        rate = rate if is_borne(rate) else None
        return None if is_just or taken > 0.1 or not rate else False, figure

    judge_rounds(play)
    if rate < 1900:
        missed(f"the machine bears only {rate} writes a second, which can pass even with the bug")

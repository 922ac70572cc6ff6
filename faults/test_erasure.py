"""Deleted and expired spans are hidden at once, and leave the disks and the bucket in the stated time."""

import itertools
import os
import time
from collections import defaultdict
from contextlib import closing

import pytest

from rig import also_speed, background, expect, expect_in_time, missed, now, side_by_side, sleep_until, takes, wait
from rig.api import PATIENCE
from rig.clock import FastClock
from rig.files import holding, matches, overwrite
from rig.otlp import DAY, NOW, SECOND, blob, random_words, request, span
from rig.proxies import HOLD, StoreProxy

FIRST, LATER = b"zqcanaryofthedeletedtrace", b"zqcanaryofthelaterdeletion"


def in_bucket(site, text):
    # An index may share the first letters of a word with its neighbour.
    return holding(site.store_folder(), text[8:])


def put_a_later_segment(site, key, trace):
    site.put(key, [span(trace, trace, name=LATER), *(span(i, i) for i in range(trace + 1, trace + 29))])
    site.flush()


def expect_both_erased(site, key, later_trace, first_wait, later_wait):
    assert in_bucket(site, FIRST) and in_bucket(site, LATER), "the scan must see the text before the deletion"
    site.delete(key, 1)
    site.erased("acme", first_wait)
    site.delete(key, later_trace)
    is_in_time = site.erased("acme", later_wait)
    done = is_in_time or site.erased("acme", 2 * PATIENCE)
    first, later = in_bucket(site, FIRST), in_bucket(site, LATER)
    said = f"deletions are done: {done}; the first trace is in {first}, the later one in {later}"
    expect(done and not first and not later, said)
    expect_in_time(is_in_time, f"they were done within {later_wait} s: {is_in_time}")


@also_speed
@takes(160, cores=2)
def test_a_span_with_a_giant_name_is_erased(rig):
    """Nodes of 1 GiB acknowledge a name of 63 MiB, and have too little memory for an ordinary merge of it."""
    site = rig.quick_cluster()
    key = site.team("acme")
    site.put(key, [span(1, 1, {"a": FIRST}, name=random_words((63 << 20) // 6, 5))])
    site.flush()
    put_a_later_segment(site, key, 2)
    expect_both_erased(site, key, 2, 60, 70)


@also_speed
@takes(230, cores=4)
def test_nodes_erase_from_a_segment_that_larger_nodes_merged(rig):
    """690 MB of text become one segment on nodes of 4 GiB, which then restart with 1 GiB. It needs 3 GB of disk."""
    site = rig.quick_cluster(memory="4GiB")
    key = site.team("acme")
    site.put(key, [span(1, 1, name=FIRST)])

    def send(sender):
        for n in range(sender, 230, 3):
            site.put(key, [span(n + 2, 100 * n + i + 2, {"text": random_words(20000, 2)}) for i in range(50)])

    side_by_side(3, send)
    site.flush()
    site.compact(200)
    put_a_later_segment(site, key, 10**6)
    site.memory = "1GiB"
    for node in range(3):
        site.stop(node)
        site.serve(node)
    expect_both_erased(site, key, 10**6, 30, 75)


@takes(160)
def test_an_upload_that_a_kill_broke_off_keeps_no_deleted_text(rig):
    site = rig.cluster(fail=0)
    key, store = site.team("acme"), site.store_folder()
    for n in range(1, 33):
        site.put(key, [span(1, n, blob("screenshot", os.urandom(500_000) + FIRST + os.urandom(500_000)))])
    sealer = max(range(3), key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))
    flush = background(site.flush)

    def has_a_part():
        return any("1" in files for _, _, files in os.walk(store / ".partial"))

    wait(lambda: flush.done() or has_a_part(), 200, step=0.002)
    site.kill(sealer)
    site.serve(sealer)
    flush.result()
    site.flush()
    site.delete(key, 1)
    site.erased("acme", 100)
    site.admin("DELETE", "/teams/acme")
    wait(lambda: not holding(store, FIRST), 130, step=2)
    left = holding(store, FIRST)
    expect(not left, f"after the trace and then its team were deleted, its text is in {left}")


@takes(465)
def test_a_late_upload_does_not_bring_deleted_text_back(rig):
    """A segment's PUT gets no answer and is sent again. The first copy arrives after its trace has been erased."""
    site = rig.site(seeds=1, flags=["--ledger-groups", 1], fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, bucket=proxy.url("/live"))
    key, seen = site.team("acme"), set()
    time.sleep(215)  # The sweeps that follow a start would hide the fault.

    def hold_first_copies(method, target):
        if method == "PUT" and "/data/" in target and target not in seen:
            seen.add(target)
            return HOLD

    proxy.rule = hold_first_copies
    site.put(key, [span(1, 1, {"secret": "canary" + os.urandom(20).hex()})])
    site.flush()
    proxy.rule = lambda *_: None
    site.delete(key, 1)
    assert site.erased("acme", 120)
    assert proxy.release(), "no upload was held"
    gone = wait(lambda: not site.objects(containing="data/"), 240)
    expect(gone, f"up to 240 s after the deletion was done, the bucket has {list(site.objects(containing='data/'))}")


@takes(60)
def test_a_store_that_does_not_list_uploads_is_reported_and_holds_up_nothing(rig):
    site = rig.site(seeds=1, fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    denied = (403, b"<Error><Code>AccessDenied</Code></Error>")
    proxy.rule = lambda method, target: denied if method == "GET" and "?uploads" in target else None
    site.serve(0, bucket=proxy.url("/live"))
    key = site.team("acme")
    site.put(key, [span(1, 1, name=FIRST)])
    site.flush()
    site.delete(key, 1)
    done, left = site.erased("acme", 120), in_bucket(site, FIRST)
    expect(done and not left, f"the deletion is done: {done}; its text is in {left}")
    metric, logged = site.metric("tidewrack_uploads_unlisted"), "s3:ListBucketMultipartUploads" in site.log(0)
    expect(metric == 1 and logged, f"the metric is {metric}; the log names the permission: {logged}")


@takes(260)
def test_no_deleted_text_is_left_anywhere_after_a_run_under_faults(rig):
    """Scans all that nodes and store have written: the bucket, unfinished uploads, journals, caches and logs. Each
    canary is in a name and amid random bytes, neither of which is compressed."""
    site = rig.cluster(flags=["--seal-after", "10s", "--memory-cache", 0], fail=0.02)
    keys = {name: site.team(name) for name in ("acme", "leaving", "expiring")}
    numbers, kept, gone, seen = itertools.count(1), {}, {}, set()

    def save(team, fate, spans=1, size=2000):
        number, canary = next(numbers), f"canary{os.urandom(8).hex()}".encode()
        texts = (os.urandom(size) + canary + os.urandom(size) for _ in range(spans))
        start = time.time_ns()
        site.put(keys[team], [span(number, n + 1, blob("b", text), canary, start) for n, text in enumerate(texts)])
        (kept if fate == "kept" else gone)[canary] = team
        return number

    def scan():
        """The canaries in each kind of place."""
        places = defaultdict(set)
        for path, canaries in matches(site.dir, rb"canary[0-9a-f]{16}").items():
            places[path.split("/")[1] if "/" in path else "log"] |= canaries
        seen.update(place for place, canaries in places.items() if canaries & gone.keys())
        return places

    def break_off_an_upload(_):
        uploads = site.store_folder() / ".partial"
        before = set(uploads.glob("*/1"))
        large = [save("acme", "gone", 8, 500_000) for _ in range(4)]
        flush = background(site.flush)
        wait(lambda: flush.done() or set(uploads.glob("*/1")) - before, 200, step=0.002)
        site.kill(0, 1, 2)
        scan()
        site.serve(0, 1, 2)
        flush.result()
        return large

    def pause(node):
        site.pause(node)
        time.sleep(8)
        site.resume(node)

    def lose_a_disk(node):
        site.kill(node)
        site.wipe(node)
        site.serve(node)

    def lose_the_bucket(_):
        site.outage(True)
        time.sleep(8)
        site.outage(False)

    for turn, fault in enumerate([break_off_an_upload, pause, lose_a_disk, lose_the_bucket, break_off_an_upload]):
        doomed = [save("acme", "gone") for _ in range(5)]
        for team, fate in (("acme", "kept"), ("leaving", "gone"), ("expiring", "gone")):
            save(team, fate)
        scan()
        site.delete(keys["acme"], doomed.pop())
        doomed += fault(turn % 3) or []
        site.flush()
        for node, number in enumerate(doomed):
            assert site.at(node % 3).trace(keys["acme"], number).ok
        scan()
        for number in doomed:
            site.delete(keys["acme"], number)
    if not seen >= {"live", ".partial", "journal", "cache"}:
        missed(f"before their deletion, canaries were seen only in {seen}")

    done = site.erased("acme", 150)
    stored = {canary for place, canaries in scan().items() if place in ("live", ".partial") for canary in canaries}
    early = [canary for canary in stored if gone.get(canary) == "acme"]
    expect(done and not early, f"the deletions are done: {done}; the bucket has {early} of their canaries")
    site.admin("DELETE", "/teams/leaving")
    site.retain("expiring", 60)

    def left():
        # Unsealed spans of another team keep the journals' files.
        save("acme", "kept")
        return {place: len(found) for place, canaries in scan().items() if (found := canaries & gone.keys())}

    wait(lambda: not left(), 190, step=3)
    expect(not (places := left()), f"deleted canaries are left: {places}")
    site.flush()
    unseen, count = kept.keys() - scan()["live"], site.count(keys["acme"])
    expect(not unseen and count == len(kept), f"of {len(kept)} kept, {count} are found and {len(unseen)} not stored")


@takes(130)
def test_a_deleted_team_leaves_the_journals_within_about_a_minute(rig):
    """Other teams write to the same journal file for 55 s more, and keep it until they are sealed."""
    site = rig.cluster(flags=["--seal-after", "60s"])
    key, others = site.team("acme"), site.teams(12)

    def journals():
        return sum(bool(holding(site.folder(node) / "journal", FIRST)) for node in range(3))

    site.put(key, [span(1, 1, {"prompt": FIRST})])
    began = now()
    site.put(others[0], [span(1, 1)])
    assert wait(lambda: journals() >= 2, 30)
    site.admin("DELETE", "/teams/acme")
    deleted = now()
    for n, other in enumerate(others[1:]):
        sleep_until(began + (55 if n else 25))
        site.put(other, [span(1, 1)])
    wait(lambda: not journals(), deleted + 90 - now())
    expect(not journals(), f"{now() - deleted:.0f} s after the team's deletion, {journals()} journals have its text")


@takes(370)
def test_segments_that_expire_in_a_long_outage_leave_the_bucket_after_it(rig):
    """The ledger keeps the names of retired objects for five minutes, and the outage is longer. That takes 12 minutes
    by the nodes' clocks, which run at twice the speed."""
    site = rig.site(disk_cache="256MiB", flags=["--seal-after", "5s"], latency="15-50")
    clock = FastClock(2)
    site.serve(0, 1, 2, under=clock.command)
    key = site.team("acme")
    site.retain("acme", 60)
    clock.sleep(235)  # The sweeps that follow a start would hide the fault.
    site.post(key, [span(1, 1, name=FIRST, start=clock.time_ns() - 45 * SECOND)])
    site.flush()
    if not in_bucket(site, FIRST):
        missed("the span expired before its seal")
    site.outage(True)
    clock.sleep(335)
    site.outage(False)
    gone = wait(lambda: not in_bucket(site, FIRST), 140 / clock.speed)
    expect(gone, f"up to 140 s after the bucket came back, the expired span is in {in_bucket(site, FIRST)}")


@takes(400)
def test_restarts_do_not_keep_a_mended_segment_from_being_erased(rig):
    """A damaged segment is tried again after five minutes. A node restarts every 40 s, for six minutes."""
    site = rig.cluster(fail=0, flags=["--memory-cache", 0])
    key = site.team("acme")
    site.put(key, [span(1 + i % 2, i + 1, {"text": os.urandom(500).hex()}) for i in range(2000)])
    site.flush()
    _, segment = site.largest_object()
    whole = segment.read_bytes()
    overwrite(segment, 1000, bytes(len(whole) - 2000))
    if not wait(lambda: site.trace(key, 1, seconds=0) and site.status("acme")["damaged_objects"], 60):
        missed("caches hid the damage")
    overwrite(segment, 0, whole)
    site.delete(key, 1)
    began = now()

    def is_mended():
        team = site.status("acme")
        return not team["damaged_objects"] and not team["deletions_pending"]

    for turn in range(9):
        if wait(is_mended, 40, step=1):
            break
        site.stop(turn % 3)
        site.serve(turn % 3)
    damaged = site.status("acme")["damaged_objects"]
    expect(not damaged, f"{now() - began:.0f} s after the segment was put back, these count as damaged: {damaged}")


@takes(100)
def test_spans_that_expired_during_a_stop_are_hidden_after_it(rig):
    """Two teams keep 20 s, and all nodes are down for 60 s. Then one team's retention is lifted."""
    site = rig.cluster(fail=0)
    keys = {name: site.team(name) for name in ("acme", "lifted")}
    began = time.time_ns()
    for name, key in keys.items():
        site.retain(name, 20)
        site.put(key, [span(1, i + 1, start=began + i * SECOND) for i in range(30)])
    site.kill(0, 1, 2)
    time.sleep(60)
    site.serve(0, 1, 2)
    back = now()
    time.sleep(5)
    late = site.post(keys["acme"], [span(2, 1, start=began + 25 * SECOND)])
    site.retain("lifted", None)
    wait(lambda: site.count(keys["acme"]) == 0, 120)
    lag, kept, taken = now() - back, site.count(keys["lifted"]), late.ok and not late.data
    expect(
        lag <= 10 and not kept and not taken,
        f"expired spans were visible for {lag:.0f} s; lifting kept {kept}; one past retention was taken: {taken}",
    )


@takes(90)
def test_a_slow_bucket_brings_back_nothing_that_expired_during_a_stop(rig):
    """Teams keep 20 s, and the node is down for 45 s. Each team's first request is sent as soon as it can be taken."""
    site = rig.site(seeds=1, fail=0)
    proxy = rig.enter_context(closing(StoreProxy(site.spare_port, site.store_port())))
    site.serve(0, bucket=proxy.url("/live"))
    keys = {name: site.team(name) for name in ("lifted", "longer", "read", "written")}
    for name, key in keys.items():
        site.retain(name, 20)
        began = time.time_ns()
        site.put(key, [span(1, 1, start=began + 10 * SECOND)])
    site.kill(0)
    time.sleep(45)
    proxy.rule = lambda *_: time.sleep(1.1)
    site.start(0, bucket=proxy.url("/live"))
    lifted, longer = background(site.retain, "lifted", None), background(site.retain, "longer", 3600)
    read = background(site.count, keys["read"])
    late = site.ask("POST", "/v1/traces", keys["written"], request([span(2, 1, start=began + 10 * SECOND)]))
    lifted.result()
    longer.result()
    counts = [site.count(keys["lifted"]), site.count(keys["longer"]), read.result()]
    expect(counts == [0, 0, 0] and late.ok and bool(late.data), f"expired spans found: {counts}; a late one got {late}")


@takes(40)
@pytest.mark.parametrize("traces", [20, 200])
def test_later_pages_judge_traces_as_the_first_did(rig, traces):
    """Half the traces begin with a span that expires after the first page, and is dropped. No hit expires."""
    site = rig.quick_cluster()
    key, expires, ids = site.team("acme"), time.time_ns() + 20 * SECOND, range(traces, 0, -1)
    site.retain("acme", 3600)
    for number, (name, later) in enumerate([("poison", 0), ("read", 600), ("send", 3000)], 1):
        among = ids[traces // 2 :] if name == "poison" else ids
        site.put(key, [span(t, number, name=name, start=expires + (later - 3600) * SECOND + t) for t in among])
        site.flush()
    clean, poisoned = list(ids[: traces // 2]), list(ids[traces // 2 :])
    searches = [
        ({"q": "send TRACE(poison)"}, poisoned),
        ({"q": "send NOT TRACE(poison)"}, clean),
        ({"q": "send TRACE(poison THEN read) NOT TRACE(read THEN poison)"}, poisoned),
        ({"q": "(send TRACE(poison)) OR read", "group_by": "trace"}, poisoned + clean),
    ]
    firsts = [site.search(key, limit=4, **body).json for body, _ in searches]
    if site.count(key, "poison") < len(poisoned):
        missed("the spans expired before the first page")
    assert wait(lambda: site.count(key, "poison") == 0, PATIENCE)
    for (body, wanted), page in zip(searches, firsts, strict=True):
        hits = page["hits"]
        while page["next_cursor"]:
            page = site.search(key, limit=7, cursor=page["next_cursor"], **body).json
            hits += page["hits"]
        listed = [int(hit["trace_id"], 16) for hit in hits]
        expect(listed == wanted, f"{body} listed {listed}")


@takes(70)
@pytest.mark.parametrize("word", ["fresh", ""], ids=["narrow", "broad"])
def test_a_cursor_outlasts_the_expiry_of_very_many_traces(rig, word):
    site = rig.quick_cluster()
    key, start = site.team("acme"), time.time_ns() + (45 - 3600) * SECOND
    site.retain("acme", 3600)
    for first in range(1, 70_001, 10_000):
        site.put(key, [span(t, 1, name="step", start=start + t) for t in range(first, first + 10_000)])
    site.put(key, [span(t, 1, name="fresh step", start=time.time_ns()) for t in range(80_000, 80_010)])
    body = {"q": f"{word} TRACE(step)", "limit": 4}
    page = site.ask("POST", "/v1/search", key, body).json
    if site.count(key) != 70_010:
        missed("the spans expired before the first page")
    assert wait(lambda: site.count(key) == 10, PATIENCE)
    later = site.ask("POST", "/v1/search", key, {**body, "cursor": page["next_cursor"]})
    expect(later.ok and len(later.json["hits"]) == 4, f"the second page got {later}")


@takes(100)
def test_status_counts_no_deleted_expired_or_replaced_spans(rig):
    site = rig.cluster(fail=0)
    keys = {name: site.team(name) for name in ("deleted", "expired", "replaced")}
    # Too few of these expire for a rewrite.
    site.put(keys["expired"], [span(i + 1, 1, start=NOW - i * 30 * DAY // 1000) for i in range(1000)])
    site.flush()
    site.put(keys["deleted"], [span(1 + i % 2, i + 1) for i in range(200)])
    for end in (1, 2, 3):
        site.put(keys["replaced"], [span(1, i, start=NOW - 40 * DAY, end=NOW + end) for i in range(1, 101)])
    site.delete(keys["deleted"], 1)
    for name in ("expired", "replaced"):
        site.retain(name, 29 * 86400)
    wrong = {}
    for pause in (15, 75):
        time.sleep(pause)
        seen = {name: (site.status(name)["spans"], site.count(key)) for name, key in keys.items()}
        wrong |= {name: pair for name, pair in seen.items() if pair[0] != pair[1]}
    expect(not wrong, f"status and search differ: {wrong}")


@takes(30)
def test_a_cursor_by_trace_from_an_outage_outlasts_a_new_retention(rig):
    """3,000 traces began two hours ago, and each has a recent span. The first page is read while the bucket is down."""
    site = rig.quick_cluster()
    key, start = site.team("a"), time.time_ns() - 7200 * SECOND
    site.put(key, [span(i + 1, n + 1, start=start + n * 7000 * SECOND + i * 1000) for i in range(3000) for n in (0, 1)])
    ask = {"group_by": "trace", "order": "oldest", "limit": 2500}
    site.outage(True)
    first = site.search(key, **ask)
    site.outage(False)
    if not first.ok:
        missed("the first page needed the bucket")
    site.retain("a", 3600)
    second = site.ask("POST", "/v1/search", key, {**ask, "cursor": first.json["next_cursor"]})
    expect(second.ok, f"the second page got {second}")
    traces = [hit["trace_id"] for page in (first, second) for hit in page.json["hits"]]
    expect(len(traces) == len(set(traces)) == 3000, f"the pages have {len(traces)} hits of {len(set(traces))} traces")


@takes(20)
def test_a_cursor_by_trace_lasts_while_its_first_spans_expire(rig):
    """3,000 traces begin just above the cutoff, and each has a later span. They are paged oldest first."""
    site = rig.quick_cluster()
    key = site.team("a")
    site.retain("a", 3600)
    start = time.time_ns() - 3596 * SECOND
    site.post(key, [span(i + 1, n + 1, start=start + n * 600 * SECOND + i * 1000) for i in range(3000) for n in (0, 1)])
    ask = {"group_by": "trace", "order": "oldest", "limit": 2500}
    first = site.search(key, **ask)
    if not first.ok or len(first.json["hits"]) < 2500 or not wait(lambda: site.count(key) == 3000, 90):
        missed("the spans were not saved and listed in time")
    second = site.ask("POST", "/v1/search", key, {**ask, "cursor": first.json["next_cursor"]})
    expect(second.ok, f"the second page got {second}")
    traces = [hit["trace_id"] for page in (first, second) for hit in page.json["hits"]]
    expect(len(traces) == len(set(traces)) == 3000, f"the pages have {len(traces)} hits of {len(set(traces))} traces")

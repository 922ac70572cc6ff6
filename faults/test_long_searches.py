"""A search that fits the limit of 60 s is answered on an idle cluster."""

import contextlib
import random
import threading
import time

import pytest

from rig import also_speed, background, expect, expect_in_time, missed, now, sleep_until, takes, wait
from rig.api import anew
from rig.otlp import NOW, SECOND, prose, random_ids, random_words, span
from rig.proxies import HOLD, StoreProxy

SLOW = 'REGEX("[a-m][a-z ]{40}[n-z]{14}[a-z ]{40}[a-m]")'
"""It matches none of the text here, and is dear from either end: about a second for a megabyte."""


def statuses(site, key, tries, **search):
    seen = []
    for _ in range(tries):
        reply = site.search(key, **search, end=anew())
        print(reply.status, f"after {reply.seconds:.1f} s")
        seen.append(reply.status)
        time.sleep(2)
    return seen


@takes(50, cores=4)
def test_a_lone_pattern_does_not_wait_behind_itself(rig):
    """Its page and its count reach a searcher as two calls, and one waits for the pool behind the other."""
    site = rig.cluster(flags=["--segment-max-spans", 50])
    key, seeded = site.team("a"), random.Random(1)

    for first in range(0, 6000, 200):
        site.put(
            key, [span(i // 10 + 1, i + 1, {"output.value": prose(200, seeded)}) for i in range(first, first + 200)]
        )
    site.flush()
    site.merged(30)
    time.sleep(2)
    seen = statuses(site, key, 6, q=SLOW, count=True)
    expect(seen.count(429) <= 3, f"alone on an idle cluster the search got {seen}")


@takes(70, cores=4)
def test_a_lone_count_of_tool_calls_does_not_wait_behind_itself(rig):
    """Here the two calls wait for memory. The team has 80 answers of 20 MB, which need 2 GB of disk."""
    site, seeded = rig.cluster(), random.Random(1)
    key, lines = site.team("a"), [prose(200, seeded) for _ in range(3000)]
    for n in range(80):
        text = "\n".join(f"{i} {n} {lines[i % 3000]}" for i in range(17_000))[:20_000_000] + " needle"
        site.put(key, [span(n + 1, n + 1, {"openinference.span.kind": "LLM", "output.value": text})])
    site.flush()
    site.merged(30)
    seen = statuses(site, key, 5, q="@tool:needle", count=True)
    expect(seen.count(429) <= 2, f"alone on an idle cluster the search got {seen}")


@takes(60, cores=4)
def test_a_count_of_ten_seconds_is_not_refused_as_too_long(rig):
    """It starts with the few segments that are slow to match, and takes the hundreds of others to cost the same."""
    site, seeded = rig.cluster(flags=["--segment-max-spans", 50]), random.Random(1)
    key = site.team("a")

    def statement():
        return {"db.statement": prose(150, seeded) + seeded.randbytes(600).hex()}

    for first in range(0, 45_000, 1500):
        site.put(key, [span(i // 10 + 1, i + 1, statement()) for i in range(first, first + 1500)])
    site.flush()
    for first in range(50_000, 55_000, 50):
        site.put(key, [span(first, i + 1, {"input.value": prose(200, seeded)}) for i in range(first, first + 50)])
    site.flush()
    site.merged(30)
    q = " OR ".join(f"@input:{SLOW}".replace("40", str(gap)) for gap in range(40, 45))
    seen = statuses(site, key, 3, q=q, count=True, limit=0)
    expect(400 not in seen, f"the count got {seen}")


def slow_count(site, key):
    return site.search(key, 90, q=SLOW, count=True, limit=0, end=anew())


def grow_until_a_count_takes(site, key, seconds):
    """Returns the reply to that count."""
    spans, wanted = 0, 25
    for _ in range(6):
        while spans < wanted:
            site.put(key, [span(7, spans + i, {"output.value": prose(8000)}) for i in range(1, 6)])
            spans += 5
        site.flush()
        site.compact()
        reply = slow_count(site, key)
        print(spans, "spans:", reply.status, reply.seconds)
        if not reply.ok:
            break
        if reply.seconds >= 0.85 * seconds:
            return reply
        wanted = min(int(spans * seconds / reply.seconds) + 1, 10_000)
    missed(f"the count got {reply}")


@takes(210, cores=3)
def test_the_search_command_gets_an_answer_that_takes_over_30_seconds(rig):
    """It must not take such silence for a frozen node, and start again on the next."""
    site = rig.quick_cluster(cores=1)
    key = site.team("a")
    seconds = grow_until_a_count_takes(site, key, 39).seconds
    began = now()
    done = site.cli("search", SLOW, "-n", 0, "--url", site.urls(0, 1, 2), "--key", key)
    if done.returncode == 0 and now() - began < 30:
        missed("this time the search took under 30 s")
    expect(b"no answer" not in done.stderr, f"the API answered in {seconds:.0f} s; the command says {done.stderr}")


@also_speed
@takes(90, cores=3)
def test_a_long_count_does_not_start_again_for_a_deletion(rig):
    """Its patterns read 24 MB of text, of which it may read 4.5 MB again. Meanwhile a trace of one span is deleted, and
    the log is sealed. It starts again only if it outlasts that log, which takes seconds. CPU time varies by a tenth
    and a whole new start doubles it, so up to six tries are added up."""
    site = rig.cluster()
    key = site.team("acme")
    for n in range(8):
        site.put(key, [span(n + 10, 100 * n + i + 10, {"text": random_words(5000, 5)}) for i in range(100)])
    site.flush()
    site.merged(60)

    def count_beside_a_seal(trace, deletes):
        # Each count has a word of its own, or it would take over the last one's results.
        q = f'"the one report" OR TRACE(@text:{SLOW} OR @text:{SLOW.replace("40", "41")} OR absent{trace})'
        site.put(key, [span(trace, 1, {"text": "the one report"})])
        count = background(lambda: site.search(key, 90, q=q, count=True))
        time.sleep(0.3)
        if deletes:
            site.delete(key, trace)
        site.flush()
        return count.result()

    usual = disturbed = 0
    for kept in range(1, 7):
        alone = count_beside_a_seal(kept, deletes=False)
        if not alone.ok or alone.seconds > 30:
            missed(f"without a deletion the count got {alone.status} after {alone.seconds:.0f} s")
        reply = count_beside_a_seal(100 + kept, deletes=True)
        expect(reply.ok, f"the count got {reply.status} after {reply.seconds:.0f} s")
        print(alone.json["stats"], reply.json["stats"], sep="\n")
        if reply.json["total"] == kept + 1:
            missed("the count did not start again")
        usual, disturbed = usual + alone.json["stats"]["cpu_ms"], disturbed + reply.json["stats"]["cpu_ms"]
        if disturbed < 1.19 * usual:
            break
    expect_in_time(disturbed < 1.19 * usual, f"it took {disturbed / usual:.2f} times the CPU, in {kept} tries")


@takes(25, cores=2)
@pytest.mark.parametrize("form", ["{}", "TRACE({})"], ids=["after_counting", "before_counting"])
def test_a_count_that_starts_again_has_every_change_or_none(rig, form):
    """Its pattern needs a long chain of reads, which a proxy draws out until the log with its first hit is gone. The next step
    finds that out: the one that reads the hit's fields, or the count itself. Of three small segments one is as it was."""
    site = rig.site(seeds=1, latency="0", fail=0, disk_cache="0", flags=["--memory-cache", 0])
    proxy = rig.enter_context(contextlib.closing(StoreProxy(site.spare_port, site.store_port())))
    site.bucket = proxy.url("/live")
    site.serve(0)
    key, q = site.team("acme"), form.format('@text:REGEX("[k-p][k-p][c-e]")')
    site.put(key, [span(9, n, {"text": f"{n:0200}{random_ids(100)}"}) for n in range(1, 100_001)])
    site.flush()
    site.compact()
    site.stop(0)
    site.serve(0, flags=["--segment-max-spans", 100])
    for first in (1000, 2000, 3000):
        site.put(key, [span(n, n, {"text": "old"}) for n in range(first, first + 100)])
        site.flush()
    site.put(key, [span(1, 1, {"text": "old"}, start=NOW + SECOND)])
    wait(lambda: site.metric("tidewrack_journal_bytes"), 60)
    old_enough, is_gone, are_changes_made = now() + 1.2, threading.Event(), threading.Event()

    def draw_out(method, target):
        if method == "GET" and "/data/" in target:
            are_changes_made.wait(max(old_enough - now(), 0.2))
        return HOLD if method == "PUT" and "/data/" in target and is_gone.is_set() else None

    proxy.rule = draw_out
    count = background(
        lambda: site.search(key, 90, q=q, count=True, group_by="trace", count_by=["name"], fields=["text"])
    )
    sleep_until(old_enough)
    site.flush()
    wait(lambda: count.done() or not site.metric("tidewrack_journal_bytes"), 40)
    # No seal ends from here on, so the segments' records don't show these changes.
    is_gone.set()
    site.put(key, [span(n, n, {"text": "replaced"}, end=NOW + SECOND) for n in (2000, 2001)])
    site.delete(key, 1000)
    site.put(key, [span(n, n, {"text": "old"}) for n in range(100, 200)])
    are_changes_made.set()
    reply = count.result()
    expect(reply.ok, f"the count got {reply}")
    seen = {reply.json["total"], *(reply.json["counts"]["name"]["values"][0][of] for of in ("count", "traces"))}
    print(reply.json["stats"])
    expect(seen in [{301}, {299}, {298}, {398}], f"it counted {seen}; the team had 301, 299, 298 and then 398")
    if seen != {398} or not site.metric("tidewrack_search_replans_total"):
        missed("the count did not start again")


@takes(30, cores=2)
def test_the_waits_of_a_counts_steps_add_up(rig):
    """Each condition is a step. Beside two busy teams it has a third of the one core, and waits for the rest."""
    site = rig.single(cores=1, latency="0", fail=0)
    key, *others = site.teams(3)
    for each in (key, *others):
        site.put(each, [span(i, i, {"text": prose(200)}) for i in range(1, 401)])
    q = " OR ".join(f"TRACE({SLOW})".replace("{14}", f"{{{run}}}") for run in range(14, 22))
    alone = site.search(key, q=q, count=True, limit=0)
    expect(alone.ok, f"alone the count got {alone}")
    work = alone.json["stats"]["cpu_ms"] / 1000
    if work < 2:
        missed(f"the count took only {work:.1f} s")
    count = background(lambda: site.search(key, q=q, count=True, limit=0, end=anew()))

    def keep_busy(other):
        while not count.done():
            site.search(other, q=SLOW, count=True, limit=0, end=anew())

    for flood in [background(lambda other=other: keep_busy(other)) for other in others for _ in range(2)]:
        flood.result()
    reply = count.result()
    print(f"alone {alone.seconds:.1f} s; beside others {reply.seconds:.1f} s: {reply}")
    expect(reply.status == 429, f"{work:.1f} s of work got {reply.status} after {reply.seconds:.1f} s")


@takes(60, cores=3)
def test_a_count_of_a_thousand_trace_conditions_is_answered(rig):
    """Each is a short wait for the store or a node. In the second query all are narrowed to the same 4,000 traces."""
    site = rig.cluster(latency="30-50")
    key = site.team("a")
    for first in range(0, 6000, 1000):
        texts = {i: f"w{i % 1500} {'some' if i < 4000 else ''} {prose(60)}" for i in range(first, first + 1000)}
        site.put(key, [span(i + 1, i + 1, {"text": text}) for i, text in texts.items()])
        site.flush()
    conditions = " OR ".join(f"TRACE(w{i})" for i in range(1000))
    for q, total in [(conditions, 4000), (f"some ({conditions})", 3000)]:
        reply = site.search(key, 90, q=q, count=True, limit=0)
        print(reply.seconds, reply)
        expect(reply.ok and reply.json["total"] == total, f"after {reply.seconds:.1f} s the count got {reply}")


def long_chain_of_reads(rig):
    """Each condition's word is on a page of its own, so the count does little but wait for one read after another."""
    site = rig.single(latency="150-200", fail=0, disk_cache="0")
    key, texts = site.team("a"), [random_ids(1 << 20) for _ in range(20)]
    site.put(key, [span(n, n, {"text": text}) for n, text in enumerate(texts, 1)])
    site.flush()
    site.merged(30)
    site.stop(0)
    site.serve(0)
    q = " OR ".join(f"TRACE({word})" for text in texts[:10] for word in text.split()[:16])
    return site, lambda: site.search(key, q=q, count=True, limit=0)


@takes(40, cores=2)
def test_a_long_chain_of_reads_is_progress(rig):
    reply = long_chain_of_reads(rig)[1]()
    print(reply.seconds, reply)
    expect(reply.ok and reply.json["total"] == 10, f"after {reply.seconds:.1f} s the count got {reply}")


@also_speed
@takes(40, cores=2)
def test_a_store_that_is_slow_and_then_fails_gets_no_more_time(rig):
    site, count = long_chain_of_reads(rig)
    site.set_faults(latency_ms="700-800")
    counting = background(count)
    time.sleep(4)
    site.outage(True)
    reply = counting.result()
    expect(reply.status == 503, f"the count got {reply}")
    expect_in_time(reply.seconds < 5, f"that took {reply.seconds:.1f} s")


@takes(30, cores=2)
def test_hundreds_of_branches_on_tool_calls_are_answered(rig):
    """Each reads the same 4 MB of answers, which they need not all hold at once."""
    site = rig.single(latency="0", fail=0)
    key, words = site.team("a"), " ".join(f"a{i} b{i}" for i in range(200))
    answers = [{"openinference.span.kind": "LLM", "output.value": f"{words} {prose(8000)}"} for _ in range(80)]
    call = {"openinference.span.kind": "TOOL", "tool.name": "a7", "input.value": "b7"}
    site.put(key, [span(n, n, fields) for n, fields in enumerate([*answers, call], 1)])
    site.flush()
    reply = site.search(key, 90, q=" OR ".join(f"(@tool:a{i} @tool:b{i})" for i in range(200)), count=True, limit=0)
    print(reply.seconds, reply)
    expect(reply.ok and reply.json["total"] == 1, f"the count got {reply}")


@takes(40, cores=2)
def test_a_lone_page_near_the_memory_for_results_is_answered_or_refused_for_good(rig):
    """Results may take 59 MiB. On their way they are held more than once, by the same request."""
    site = rig.quick_cluster(flags=["--segment-max-spans", 20])
    key = site.team("a")
    for first in range(1, 9):
        site.put(key, [span(i, i, name=f"{i} {'-' * 1_000_000}") for i in range(first, 161, 8)])
        site.flush()
    site.merged(30)
    seen = {limit: site.search(key, limit=limit).status for limit in range(25, 71, 5)}
    print(seen)
    expect(set(seen.values()) == {200, 400} and seen[45] == 200, f"by their limits, pages got {seen}")


@takes(20)
def test_a_hit_after_a_long_run_outside_nfc_is_answered(rig):
    """In NFC each of these vowel signs gives half of itself to the one before."""
    site = rig.single(latency="0", fail=0)
    key = site.team("a")
    site.put(key, [span(1, 1, {"text": "\U00016d67" + "\U00016d68" * 50_000 + "。接続"})])
    reply = site.ask("POST", "/v1/search", key, {"q": "接続"}, seconds=30)
    expect(reply.ok and reply.json["hits"][0]["snippets"][0]["text"].endswith("接続"), f"the search got {reply}")

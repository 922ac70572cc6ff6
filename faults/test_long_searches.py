"""A search that fits the limit of 60 s is answered on an idle cluster."""

import random
import time

from rig import background, bug, expect, missed, now, takes
from rig.otlp import prose, random_words, span

SLOW = 'REGEX("[a-m][a-z ]{40}[n-z]{14}[a-z ]{40}[a-m]")'
"""It matches none of the text here, and is dear from either end: about a second for a megabyte."""


def statuses(site, key, tries, **search):
    seen = []
    for _ in range(tries):
        reply = site.search(key, **search)
        print(reply.status, f"after {reply.seconds:.1f} s")
        seen.append(reply.status)
        time.sleep(2)
    return seen


@bug(79)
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


@bug(79)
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


@bug(86)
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
    for first in range(50_000, 52_000, 50):
        site.put(key, [span(first, i + 1, {"input.value": prose(200, seeded)}) for i in range(first, first + 50)])
    site.flush()
    site.merged(30)
    q = " OR ".join(f"@input:{SLOW}".replace("40", str(gap)) for gap in range(40, 45))
    seen = statuses(site, key, 3, q=q, count=True, limit=0)
    expect(400 not in seen, f"the count got {seen}")


def slow_count(site, key):
    return site.search(key, 90, q=SLOW, count=True, limit=0)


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


@bug(87)
@takes(90, cores=3)
def test_a_long_count_does_not_start_again_for_a_deletion(rig):
    """Its pattern reads 9 MB of text. Meanwhile a trace of one span is deleted, and the log is sealed."""
    site = rig.cluster()
    key, q = site.team("acme"), f'"the one report" OR TRACE(@text:{SLOW})'
    for n in range(3):
        site.put(key, [span(n + 10, 100 * n + i + 10, {"text": random_words(5000, 5)}) for i in range(100)])
    site.flush()
    site.merged(60)

    def count_beside_a_seal(trace, deletes):
        site.put(key, [span(trace, 1, {"text": "the one report"})])
        count = background(lambda: site.search(key, 90, q=q, count=True))
        time.sleep(0.3)
        if deletes:
            site.delete(key, trace)
        site.flush()
        return count.result()

    alone = count_beside_a_seal(1, deletes=False)
    if not alone.ok:
        missed(f"without a deletion the count got {alone}")
    reply = count_beside_a_seal(2, deletes=True)
    expect(reply.ok, f"the count got {reply.status} after {reply.seconds:.0f} s")
    work = reply.json["stats"]["cpu_ms"] / alone.json["stats"]["cpu_ms"]
    expect(work < 1.5, f"it took {work:.2f} times the CPU, and {reply.seconds:.0f} s in place of {alone.seconds:.0f}")

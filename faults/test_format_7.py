"""What release 0.5.0 stored opens whole, and what earlier ones stored gives the same answers through volumes."""

import json
import os
import random
import re
import shutil
import tarfile
import time
from collections import Counter
from dataclasses import replace

import pytest

from rig import expect, missed, takes, wait
from rig.api import PATIENCE, anew
from rig.otlp import SECOND, span
from test_formats_5_and_6 import SAMPLES, annotate, annotations
from test_upgrade import START
from test_upgrade import expect_whole as expect_changed_whole

SAMPLE = SAMPLES / "parts-v7.tar.xz"
FLAGS = ["--ledger-groups", 1, "--seal-after", "10min", "--shelving", "2,2,2", "--segment-max-spans", 160]
MADE = {"stack", "slots", "sheet", "roles", "words", "column", "volume"}
SEED = 5
"""With it a debug build shrinks its thresholds so that a few spans get all parts. Not every seed does."""
SEALED, SAVED = 520, 530
"""The spans up to the first number are in the bucket. Ten are a trace."""
FINISHED, DELETED = (7, 170, 333), (4, 21)
"""Spans that were replaced, and traces that were deleted: the first of each before the merges, and the others after."""
LATER_DELETED = (5, 25, 40)
JOB = {"q": 'REGEX("oun[dt]")', "count": True, "limit": 3, "count_by": ["@call.tool"]}


def text(n, is_finished):
    words = " ".join(f"w{(n * 31 + at) ** 3 % 9973 % (2 + at)}" for at in range(24))
    return f"{'finished' if is_finished else 'running'} {words} {('sounding', 'mountain', 'harbour')[n % 3]}{n % 7}"


def version(n, is_finished=False):
    """A model's call, whose answer has a text and calls a tool."""
    asked = [{"role": "user", "parts": [{"type": "text", "content": f"question {n % 5} about the tide"}]}]
    parts = [
        {"type": "text", "content": text(n, is_finished)},
        {"type": "tool_call", "id": "1", "name": f"tool{n % 4}", "arguments": {"port": f"leith{n % 6}"}},
    ]
    values = {
        "gen_ai.response.model": f"model{n % 2}",
        "gen_ai.usage.input_tokens": n % 50,
        "gen_ai.input.messages": json.dumps(asked),
        "gen_ai.output.messages": json.dumps([{"role": "assistant", "parts": parts}]),
    }
    return span(1 + n // 10, 1 + n, values, start=START + n * SECOND, end=START + (n + 1 + is_finished) * SECOND)


def sample_site(rig):
    """A data folder is bound to its node's address, so the ports are fixed."""
    rig.lane = replace(rig.lane, port=30500)
    return rig.site(seeds=1, latency="0", fail=0, memory="2GiB", flags=FLAGS)


def settle(site):
    def is_settled():
        team = site.status("acme")
        return not any(team[name] for name in ("compactions_pending", "deletions_pending", "upgrade_pending_bytes"))

    site.flush()
    assert wait(is_settled, 2 * PATIENCE)


def counts_in_volumes(site, key):
    """A node must first have fetched their indexes."""
    return wait(lambda: site.count(key, "w1", end=anew()) and site.metric("tidewrack_volume_counts_total"), PATIENCE)


def made(api):
    """What a node has made since its start, by kind."""
    metrics = api.ask("GET", "/metrics", "").data.decode()
    return Counter({kind: int(count) for kind, count in re.findall(r'made_total{kind="(\w+)"} (\d+)', metrics)})


def send_sealed(site, key, after_seal):
    for first in range(0, SEALED, 10):
        site.put(key, [version(n) for n in range(first, first + 10)])
        if first == 30:
            site.put(key, [version(FINISHED[0], True)])
            site.delete(key, DELETED[0])
        site.flush()
        after_seal(first // 10)
    annotate(site, key, 1, verdict="sealed")
    site.put(key, [version(FINISHED[1], True)])
    settle(site)


def send_the_rest(site, key):
    site.put(key, [*(version(n) for n in range(SEALED, SAVED)), version(FINISHED[2], True)])
    annotate(site, key, 2, verdict="unsealed")
    site.delete(key, DELETED[1])


def write_sample(rig, seed=SEED):
    """How the sample was made, with a debug build of its release: the folder and the bucket of a killed node."""
    site = sample_site(rig)
    site.env["TIDEWRACK_TEST_SHRINK"] = str(seed)
    site.serve(0)
    key = site.team("acme")
    send_sealed(site, key, lambda _: site.merged(PATIENCE))
    assert MADE <= made(site).keys() and site.status("acme")["segments_in_volumes"] >= 2, made(site)
    job = site.ask("POST", "/v1/jobs", key, {"search": JOB}).json["id"]
    assert site.ask("GET", f"/v1/jobs/{job}?wait_ms=30000", key).json["state"] == "done"
    site.outage(True)
    send_the_rest(site, key)
    site.kill(0)
    shutil.rmtree(site.folder(0) / "cache")
    (site.dir / "api-key").write_text(key)
    with tarfile.open(SAMPLE, "w:xz") as archive:
        for name in ("api-key", "n0", "store0/live"):
            archive.add(site.dir / name, name)


def expect_whole(site, key, when, deleted=DELETED):
    texts = {n: f" {text(n, n in FINISHED)} " for n in range(SAVED) if 1 + n // 10 not in deleted}
    passage = " ".join(texts[100].split()[3:20])
    tokens = Counter()
    for n in texts:
        tokens[n // 10] += n % 50
    rules = {
        "": lambda n: True,
        "finished": lambda n: n in FINISHED,
        "w1": lambda n: " w1 " in texts[n],
        '"w1 w0 w2"': lambda n: " w1 w0 w2 " in texts[n],
        f'"{passage}"': lambda n: f" {passage} " in texts[n],
        'w20 NOT "w0 w0"': lambda n: " w20 " in texts[n] and " w0 w0 " not in texts[n],
        "@input:question @output:w15": lambda n: " w15 " in texts[n],
        "@tool:=tool1 @tool:leith3": lambda n: n % 12 == 9,
        "@tool:w1": lambda n: False,
        "@gen_ai.usage.input_tokens:>40 @gen_ai.response.model:=model1": lambda n: n % 50 > 40 and n % 2,
        'REGEX("ountain[12]")': lambda n: re.search("ountain[12]", texts[n]),
        '@said.user:"question 3" NOT @seen.assistant:running': lambda n: n % 5 == 3,
        "TRACE(HAVING sum(@call.input_tokens) > 300)": lambda n: tokens[n // 10] > 300,
        "@note.verdict:*": lambda n: n < 20,
    }
    for q, rule in rules.items():
        right = [n for n in reversed(texts) if rule(n)]
        page = site.ask("POST", "/v1/search", key, {"q": q, "limit": 20})
        found = [int(hit["span_id"], 16) - 1 for hit in page.json["hits"]] if page.ok else page
        total = site.count(key, q)
        expect((total, found) == (len(right), right[:20]), f"{when}, {q} has {total} of {len(right)}: {found}")
    for trace in sorted({1 + n // 10 for n in texts}):
        data = site.trace(key, trace).data
        is_whole = all(version(n, n in FINISHED) in data for n in range(10 * trace - 10, 10 * trace))
        expect(is_whole, f"{when}, trace {trace} is whole: {is_whole}")
    notes = [annotations(site, key, trace) for trace in (1, 2)]
    expect(notes == [{"verdict": "sealed"}, {"verdict": "unsealed"}], f"{when}, the annotations are {notes}")


@takes(60)
def test_stacks_volumes_and_a_job_open_whole(network, rig):
    site = sample_site(rig)
    site.kill("store0")
    shutil.unpack_archive(SAMPLE, site.dir)
    key = (site.dir / "api-key").read_text()
    site.start_store()
    site.serve(0)
    assert site.admin("GET", "/status")["format"] == 7
    expect(counts_in_volumes(site, key), "its volumes count")
    expect_whole(site, key, "as it was left")

    [job] = site.ask("GET", "/v1/jobs", key).json["jobs"]
    reply = site.ask("GET", f"/v1/jobs/{job['id']}?wait_ms=30000", key).json
    right = sum(n % 3 < 2 and 1 + n // 10 not in DELETED for n in range(SEALED))
    expect(reply["state"] == "done" and reply["result"]["total"] == right, f"of {right}, the job has {reply}")

    deleted = DELETED + LATER_DELETED
    for trace in LATER_DELETED:
        site.delete(key, trace)
    site.flush()
    assert site.compact(PATIENCE)
    expect_whole(site, key, "after deletions and merges", deleted)
    expect(not site.metric("tidewrack_damage_found_total"), "nothing was taken for damaged")
    copy = site.store_url("copy")
    site.must("backup", "--store-url", site.bucket, "--to", copy, node=0)
    site.kill(0)
    site.wipe(0)
    site.must("restore", "--store-url", copy, "--yes")
    site.serve(0, bucket=copy)
    expect_whole(site, key, "after a backup and a restore", deleted)


@takes(40)
@pytest.mark.parametrize("number", [1, 2, 3, 4, 5])
def test_an_earlier_bucket_gives_the_same_answers_through_volumes(network, rig, number):
    """It needs a debug build, and a seed with which volumes count even in two such segments."""
    site, sample = sample_site(rig), SAMPLES / f"changed-v{number}"
    key = (sample / "api-key").read_text()
    site.kill("store0")
    shutil.copytree(sample / "bucket", site.store_folder() / "live")
    site.start_store()
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.env["TIDEWRACK_TEST_SHRINK"] = "2"
    site.serve(0)
    assert site.admin("GET", "/status")["format"] == 6
    expect_changed_whole(site, key, "before the raise")
    site.must("upgrade", "--yes", node=0)
    expect_changed_whole(site, key, "after the raise")
    old = site.trace(key, 1).data
    assert wait(lambda: site.status("acme")["upgrade_pending_bytes"] == 0, PATIENCE)
    for first in range(1000, 1280, 70):
        site.put(key, [version(n) for n in range(first, first + 70)])
        site.flush()
    assert site.compact(PATIENCE)
    has_volumes = counts_in_volumes(site, key)
    counts = [site.count(key, q) for q in ("copy", "first", "second OR third", "copy NOT finished", '"tied copy 4"')]
    expect(counts == [7, 2, 2, 5, 1] and site.trace(key, 1).data == old, f"after its merges, the counts are {counts}")
    if not has_volumes:
        missed("no volume has counted")


@takes(60)
def test_what_a_node_of_the_last_release_stored_gives_the_same_answers_through_volumes(rig):
    old = os.environ.get("LAST_RELEASE") or pytest.skip("LAST_RELEASE names no binary of 0.4.0")
    site = rig.site(seeds=1, latency="0", fail=0, memory="2GiB", flags=["--ledger-groups", 1])
    site.serve(0, binary=old, flags=["--segment-max-spans", 40])
    key = site.team("acme")
    send_sealed(site, key, lambda _: None)
    send_the_rest(site, key)
    site.kill(0)
    site.env["TIDEWRACK_TEST_SHRINK"] = "2"
    site.serve(0, flags=["--segment-max-spans", 40])
    site.must("upgrade", "--yes", node=0)
    expect_whole(site, key, "after the raise")
    site.kill(0)
    site.serve(0, flags=FLAGS)
    site.flush()
    assert site.compact(PATIENCE)
    has_volumes = counts_in_volumes(site, key)
    expect_whole(site, key, "after its merges")
    print(made(site), site.metric("tidewrack_volume_counts_total"))
    if not has_volumes:
        missed("no volume has counted")


@takes(150)
def test_stacks_are_made_and_erased_while_nodes_crash(rig):
    """The history check's teams get none: each input of a stack must be a merge, and all of much the same size."""
    site, seen, luck = rig.site(memory="2GiB", flags=FLAGS), Counter(), random.Random(1)
    site.env["TIDEWRACK_TEST_SHRINK"] = str(SEED)
    site.ports = [site.port(node) for node in range(3)]
    site.serve(0, 1, 2)
    key = site.team("acme")

    def crash(node):
        time.sleep(2 * luck.random())
        seen.update(made(site.at(node)))
        site.kill(node)
        site.serve(node)

    def after_seal(number):
        """Every fourth sets off a merge, and every fourth merge a last one."""
        if number % 4 == 3:
            crash(luck.randrange(3))
            assert site.merged(PATIENCE)

    send_sealed(site, key, after_seal)
    send_the_rest(site, key)
    expect_whole(site, key, "after the merges")
    for node, trace in enumerate(LATER_DELETED):
        site.delete(key, trace)
        crash(node)
    settle(site)
    expect_whole(site, key, "after the erasure", DELETED + LATER_DELETED)
    for node in range(3):
        seen.update(made(site.at(node)))
    print(seen)
    if not seen["stack"]:
        missed(f"the nodes made only {seen}")

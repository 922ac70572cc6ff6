"""The `@call` fields of old spans: those that release 0.3.0 stored with the values of its rules, and those behind many newer ones."""

import shutil
import tarfile
from dataclasses import replace
from pathlib import Path

from rig import expect, takes
from rig.otlp import NOW, SECOND, span

SAMPLE = Path(__file__).with_name("samples") / "calls-v5.tar.xz"


def sample_site(rig):
    """A data folder is bound to its node's address, so the ports are fixed."""
    rig.lane = replace(rig.lane, port=25900)
    return rig.site(seeds=1, latency="0", fail=0, flags=["--ledger-groups", 1, "--seal-after", "10min"])


def run(trace):
    """For 0.3.0 it has 100 tokens and no tool."""
    usage = '{"input": 100, "input_cache_read": 900}'
    return [
        span(trace, 1, {"langfuse.observation.type": "generation", "langfuse.observation.usage_details": usage}),
        span(trace, 2, {"logfire.msg_template": "Function: {name}", "name": "pay"}),
    ]


def write_sample(rig):
    """How the sample was made, with a build of 0.3.0: one run is sealed, and one is in the journal."""
    site = sample_site(rig)
    site.serve(0)
    key = site.team("acme")
    site.put(key, run(1))
    site.flush()
    site.put(key, run(2))
    site.kill(0)
    shutil.rmtree(site.folder(0) / "cache")
    (site.dir / "api-key").write_text(key)
    with tarfile.open(SAMPLE, "w:xz") as archive:
        for name in ("api-key", "n0", "store0/live"):
            archive.add(site.dir / name, name)


@takes(20)
def test_calls_that_an_earlier_release_stored_follow_todays_rules(network, rig):
    def expect_runs(runs, when):
        counts = [site.count(key, q) for q in ("@call.input_tokens:>=1000", "@call.tool:=pay")]
        counts.append(site.ask("POST", "/v1/search", key, {"sum": ["@call.input_tokens"]}).json["sums"])
        expect(counts == [runs, runs, {"@call.input_tokens": 1000 * runs}], f"{when}, {runs} runs count as {counts}")

    site = sample_site(rig)
    site.kill("store0")
    shutil.unpack_archive(SAMPLE, site.dir)
    key = (site.dir / "api-key").read_text()
    site.start_store()
    site.serve(0)
    expect_runs(2, "as they were stored")
    site.put(key, run(3))
    site.flush()
    expect_runs(3, "sealed beside a new one")
    for trace in range(4, 24):
        site.put(key, run(trace))
        site.flush()
    assert site.compact()
    assert site.status("acme")["segments"] < 20
    expect_runs(23, "merged with new ones")


@takes(10)
def test_old_calls_that_two_spans_record_count_once(rig):
    """Only the oldest of 60,000 calls has two spans."""
    site = rig.site(seeds=1, latency="0", fail=0)
    site.serve(0)
    key = site.team("acme")

    def call(trace, number):
        reply = {"gen_ai.response.model": "m", "gen_ai.response.id": f"reply-{trace}"}
        return span(trace, number, reply, name=f"tracer {number}", start=NOW - (70_000 - trace) * SECOND)

    site.put(key, [call(1, 2), *(call(trace, 1) for trace in range(1, 60_001))])
    got = site.count(key, "@call.model:*")
    expect(got == 60_000, f"60,000 calls count as {got}")

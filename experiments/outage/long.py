"""A long outage of the bucket. The OpenTelemetry SDK sends 9 MB/s for one team, and a little for ten others.

    PYTHONPATH=faults target/faults/venv/bin/python experiments/outage/long.py BINARY PORT MINUTES [WINDOW]

The busy team's writer is killed after a third of the outage, and started again at half. Each team's newest 20 are
searched for all along, within the last WINDOW seconds if that is given. Thirty minutes take 12 GB in TMPDIR.
"""

import itertools
import os
import random
import re
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import requests
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import ReadableSpan, TracerProvider
from opentelemetry.sdk.trace.export import SpanExportResult
from rig import Rig, Site, now, wait
from rig.lane import Lane
from rig.otlp import SECOND, prose

NODES = range(3)
WINDOW = int(sys.argv[4]) * SECOND if sys.argv[4:] else None
TEXT = prose(600_000)
TRACER = TracerProvider().get_tracer("outage")
ready: set[int] = set(NODES)
times: defaultdict[str, list[float]] = defaultdict(list)
wrong: list[str] = []
refusals: list[str] = []
done = threading.Event()
exporters = threading.local()


def note_refusal(reply: requests.Response, **_: object) -> None:
    """The SDK tries again in silence, and drops the reason."""
    if not reply.ok:
        refusals.append(f"{reply.status_code} {re.sub(rb'[0-9]+', b'N', reply.content)[:300]!r}")


class Team:
    def __init__(self, site: Site, name: str, kind: str, size: int) -> None:
        self.site, self.key, self.kind, self.size = site, site.team(name), kind, size
        self.sent: dict[int, int] = {}
        """Each span's mark, by its id."""
        self.acknowledged: list[tuple[int, int]] = []
        """Start times and ids."""

    def span(self) -> ReadableSpan:
        """A third of its text is new, as when a prompt repeats a conversation."""
        places = random.choices(range(len(TEXT) - 200), k=self.size // 600)
        mark, new = random.randrange(3), " ".join(TEXT[at : at + 200] for at in places)
        span = TRACER.start_span("chat", attributes={"in": TEXT[: self.size * 2 // 3], "out": f"{new} mark {mark} of"})
        span.end()
        self.sent[span.get_span_context().span_id] = mark
        assert isinstance(span, ReadableSpan)
        return span

    def write(self) -> None:
        """Goes to a node that was ready a moment ago, and to another if the SDK gives up."""
        spans, began = [self.span() for _ in range(5)], now()
        for _ in range(2):
            url = f"{self.site.urls(random.choice(list(ready or NODES)))}/v1/traces"
            if url + self.key not in vars(exporters):
                session, headers = requests.Session(), {"Authorization": f"Bearer {self.key}"}
                session.hooks["response"].append(note_refusal)
                vars(exporters)[url + self.key] = OTLPSpanExporter(url, headers=headers, session=session)
            if vars(exporters)[url + self.key].export(spans) == SpanExportResult.SUCCESS:
                self.acknowledged.extend([(span.start_time or 0, span.context.span_id) for span in spans])
                return times[f"{self.kind} write"].append(now() - began)
            times[f"{self.kind} write FAILED"].append(now() - began)

    def search(self) -> None:
        mark, known, start = random.randrange(3), len(self.acknowledged), time.time_ns() - WINDOW if WINDOW else 0
        node = self.site.at(random.choice(list(ready or NODES)))
        reply = node.search(self.key, q=f'"mark {mark} of"', start=str(start))
        times[f"{self.kind} search" + ("" if reply.ok else f" FAILED {reply.status}")].append(reply.seconds)
        if not reply.ok:
            return refusals.append(f"a search: {reply.status} {re.sub(rb'[0-9]+', b'N', reply.data)[:300]!r}")
        hits = [(int(hit["start_time_unix_nano"]), int(hit["span_id"], 16)) for hit in reply.json["hits"]]
        edge = hits[-1][0] if len(hits) == 20 else start
        due = {it for it in self.acknowledged[max(0, known - 10_000) : known] if it[0] > edge}
        if any(self.sent.get(span) != mark for _, span in hits) or len(set(hits)) < len(hits):
            wrong.append(f"false hits: {hits}")
        wrong.extend(f"missed {it}" for it in due - set(hits) if self.sent[it[1]] == mark)

    def audit(self) -> int:
        """Finds every acknowledged span by the phrase at the end of its text."""
        for mark in range(3):
            found, query = list[int](), {"q": f'"mark {mark} of"', "limit": 10_000, "snippets": False}
            while query.get("cursor", True):
                page = self.site.ask("POST", "/v1/search", self.key, query).json
                found += [int(hit["span_id"], 16) for hit in page["hits"]]
                query["cursor"] = page["next_cursor"]
            lost = {span for _, span in self.acknowledged if self.sent[span] == mark} - set(found)
            if lost or len(set(found)) < len(found) or any(self.sent.get(span) != mark for span in found):
                wrong.append(f"{len(lost)} lost, {len(found) - len(set(found))} doubled")
        return len(self.acknowledged)


def pace(rate: float, step: Callable[[], object]) -> threading.Thread:
    def run() -> None:
        began = now()
        with ThreadPoolExecutor(128) as pool:
            for turn in itertools.count():
                if done.wait(began + turn / rate - now()):
                    return
                pool.submit(step).add_done_callback(lambda outcome: outcome.result())

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def report(site: Site, label: str) -> int:
    """Prints what has happened since the last report, and returns the MiB that are unsealed."""
    unsealed = int(site.admin("GET", "/status")["unsealed_bytes"]) >> 20
    used = int(subprocess.run(["du", "-sm", site.dir], capture_output=True, check=False).stdout.split()[0])
    print(f"{label}: {unsealed} MiB unsealed, {used} MiB on disk, {len(wrong)} wrong, load {os.getloadavg()[0]:.0f}")
    for reason, count in Counter(refusals.pop() for _ in range(len(refusals))).most_common():
        print(f"  refused {count}: {reason}")
    assert used < 17_000, "the run takes more room than it should"
    for kind in sorted(times):
        ms = sorted(round(1000 * seconds) for seconds in times.pop(kind))
        print(f"  {kind}: {len(ms)}, p50 {ms[len(ms) // 2]}, p99 {ms[len(ms) * 99 // 100]}, most {ms[-1]} ms")
    for node in sorted(set(NODES) & set(site.running)):
        text = site.at(node).once("GET", "/metrics").data.decode()
        cpu = sum(map(float, re.findall(r"^tidewrack_thread_running_seconds_total\S* (\S+)", text, re.MULTILINE)))
        shown = re.findall(r"^tidewrack_(?:write_runway_seconds|(?=tail_replays|seals_))(.*)", text, re.MULTILINE)
        print(f"  node {node}: ready {node in ready}, peak {site.peak_mib(node)} MiB, CPU {cpu:.0f} s,", *shown)
    sys.stdout.flush()
    return unsealed


def main(site: Site, minutes: int) -> None:
    def look(node: int) -> None:
        (ready.add if site.at(node).readiness().ok else ready.discard)(node)

    busy, quiet = Team(site, "busy", "busy", 20_000), [Team(site, f"quiet{i}", "quiet", 2_000) for i in range(10)]
    loads = [pace(90, busy.write), pace(10, lambda: random.choice(quiet).write()), pace(5, busy.search)]
    loads += [pace(5, lambda: random.choice(quiet).search()), pace(10, lambda: look(random.choice(NODES)))]
    time.sleep(60)
    usual = report(site, "before")
    writer = max(NODES, key=lambda node: site.at(node).metric("tidewrack_tail_bytes"))
    site.outage(True)
    began = now()
    for minute in range(1, minutes + 1):
        time.sleep(max(0, began + 60 * minute - now()))
        report(site, f"minute {minute}")
        if minute == minutes // 3:
            site.kill(writer)
        if minute == minutes // 2:
            site.start(writer)
    site.outage(False)
    began, unsealed = now(), sys.maxsize
    while unsealed > usual + 300:
        time.sleep(20)
        unsealed = report(site, f"back for {now() - began:.0f} s")
    done.set()
    assert wait(lambda: not any(load.is_alive() for load in loads), 400)
    print(f"checked {sum(team.audit() for team in [busy, *quiet])} acknowledged spans: {len(wrong)} wrong {wrong[:5]}")


if __name__ == "__main__":
    cores = sorted(os.sched_getaffinity(0))
    with Rig(Lane(os.path.abspath(sys.argv[1]), int(sys.argv[2]), cores, cores, None)) as rig:
        rig.callback(done.set)
        main(rig.cluster(memory="2GiB"), int(sys.argv[3]))
    sys.exit(bool(wrong))

"""Follows the changelog's upgrade steps from an earlier release's real binary, and compares every span with a model.

    PYTHONPATH=faults target/faults/venv/bin/python experiments/upgrade/from_release.py OLD NEW PORT kill|stop SEED

Five nodes get sealed and unsealed spans, replacements and deletions, and one misses the last of those. They are killed
or stopped. The new ones are killed three times during their start, and one more during the first seals.
"""

import json
import os
import random
import sys
import time

from rig import Rig, Site, background
from rig.lane import Lane
from rig.otlp import NOW, WORDS, prose, span

OLD, NEW, PORT, ENDING, SEED = sys.argv[1:]
NODES = range(5)
random.seed(SEED)


class Team:
    def __init__(self, site: Site, name: str) -> None:
        self.site, self.key, self.version = site, site.team(name), 0
        self.texts: dict[int, str] = {}
        self.deleted: set[int] = set()
        self.requests: list[list[bytes]] = []

    def change(self) -> None:
        for _ in range(4):
            self.version += 1
            texts = {n: f"v{self.version} {prose(60)}" for n in random.sample(range(10, 6000), 500)}
            self.requests.append([span(n // 10, n, {"t": t}, end=NOW + n + self.version) for n, t in texts.items()])
            self.site.put(self.key, self.requests[-1])
            trace = random.choice(list(self.texts or texts)) // 10
            self.site.delete(self.key, trace)
            self.deleted.add(trace)
            self.texts = {n: text for n, text in (self.texts | texts).items() if n // 10 not in self.deleted}

    def check(self, when: str) -> None:
        lines = self.site.must("export", "", "--key", self.key, "--url", self.site.urls(*NODES)).splitlines()
        scopes = [scope for line in lines for it in json.loads(line)["resourceSpans"] for scope in it["scopeSpans"]]
        spans = [it for scope in scopes for it in scope["spans"]]
        found = sorted((int(it["spanId"], 16), it["attributes"][0]["value"]["stringValue"]) for it in spans)
        assert found == sorted(self.texts.items()), when
        for phrase in [f"v{n}" for n in range(self.version + 1)] + [f"{word} {WORDS[0]}" for word in WORDS[:8]]:
            expected = sum(f" {phrase} " in f" {text} " for text in self.texts.values())
            assert self.site.count(self.key, f'"{phrase}"') == expected, (when, phrase)
        print(f"whole {when}: {len(found)} spans")


cores = sorted(os.sched_getaffinity(0))
with Rig(Lane(os.path.abspath(OLD), int(PORT), cores, cores, None)) as rig:
    site = rig.cluster(5, flags=["--seal-after", "1h"])
    teams = [Team(site, name) for name in "ab"]
    for turn in range(4):
        if turn == 3:
            site.kill(4)
        for team in teams:
            team.change()
        if turn < 2:
            site.flush()
    print("unsealed bytes:", site.admin("GET", "/status")["unsealed_bytes"])
    {"kill": site.kill, "stop": site.stop}[ENDING](*NODES[:4])
    site.binary = os.path.abspath(NEW)
    for most in (0.3, 1, 3):
        site.start(*NODES)
        time.sleep(random.uniform(most / 3, most))
        site.kill(*NODES)
    site.serve(*NODES)
    for team in teams:
        team.check("after the start")
        team.change()
    flush = background(site.flush)
    time.sleep(0.1)
    site.kill(0)
    flush.result()
    site.serve(0)
    for team in teams:
        for request in team.requests[::3]:
            site.put(team.key, request)
    assert site.compact(120) and site.admin("GET", "/status")["format"] == 5
    for team in teams:
        team.check("after resends and a merge")

"""Times searches of 900 small teams with one key, on three nodes of two cores, and checks each answer.

    python experiments/teams/across.py FOLDER PORT BINARY...

It needs seven cores. The first run on a folder seals 50 spans for each team. Each binary is timed on a copy of that, and again with
50 unsealed spans more for each team.
"""

import json
import math
import os
import random
import shutil
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "measures"))
from compare import FIRST, attribute, cpu_of, field, post, running

TEAMS, SPANS, NAMES = 900, 50, ["chat", "tool", "plan"]


def spans_of(team, batch):
    """Each as its start, trace, id, name and duration."""
    rng = random.Random(2 * team + batch)
    traces = [rng.randbytes(16) for _ in range(5)]
    start = lambda: FIRST + batch * 10**13 + rng.randrange(10**13)
    return [(start(), rng.choice(traces), rng.randbytes(8), rng.choice(NAMES), rng.randrange(10**10)) for _ in range(SPANS)]


def send(cluster, keys, batch):
    def encode(start, trace, own, name, duration):
        times = struct.pack("<BQBQ", 7 << 3 | 1, start, 8 << 3 | 1, start + duration)
        text = attribute("input.value", f"the common words of step {own.hex()}")
        return field(2, field(1, trace) + field(2, own) + field(5, name.encode()) + times + text)

    def one(team):
        body = field(1, field(2, b"".join(encode(*span) for span in spans_of(team, batch))))
        post(f"{cluster['nodes'][team % 3]['url']}/v1/traces", keys[team], body)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(one, range(TEAMS)))


def searches(batches):
    """Each with what to take from its reply, and what that must be."""
    spans = sorted((span for team in range(TEAMS) for batch in range(batches) for span in spans_of(team, batch)), reverse=True)
    newest, ids = [span[2].hex() for span in spans], lambda reply: [hit["span_id"] for hit in reply["hits"]]
    table = {}
    for name in NAMES:
        own = sorted((span[4], span[1]) for span in spans if span[3] == name)
        table[name] = [own[math.ceil(95 * len(own) / 100) - 1][0] / 1e6, len({trace for _, trace in own})]
    aggregate = {"by": ["name"], "measures": ["p95(@span.duration_ms)", "traces"]}
    rows = lambda reply: {row["by"][0]: row["values"] for row in reply["aggregate"]["rows"]}
    return [
        ("an absent word", {"q": "absent"}, ids, []),
        ("a top 20", {"q": "common"}, ids, newest[:20]),
        ("with its count", {"q": "common", "count": True}, lambda it: (ids(it), it["total"]), (newest[:20], len(spans))),
        ("p95 and traces", {"limit": 0, "aggregate": aggregate}, rows, table),
        ("10,000 hits", {"q": "common", "limit": 10_000}, ids, newest[:10_000]),
    ]


def measure(cluster, key, state, asked):
    for name, search, part, expected in asked:
        figures = []
        for node in cluster["nodes"]:
            before, began = list(map(cpu_of, cluster["nodes"])), time.perf_counter()
            reply = post(f"{node['url']}/v1/search", key, search)
            took, used = time.perf_counter() - began, [cpu_of(it) - was for it, was in zip(cluster["nodes"], before)]
            assert part(reply) == expected, name
            figures.append(f"{took * 1e3:5.0f} ms (CPU {sum(used) * 1e3:4.0f}, one node {max(used) * 1e3:4.0f})")
        print(f"{state:9}{name:15}", *figures, flush=True)


def main(folder, port, *binaries):
    cores, asked = sorted(os.sched_getaffinity(0)), [searches(1), searches(2)]
    sealed, copy = Path(folder) / "sealed", Path(folder) / "up"
    if not sealed.exists():
        with running(binaries[0], copy, port) as cluster:
            url, admin = cluster["nodes"][0]["url"] + "/v1/admin", cluster["admin_token"]
            keys = [post(f"{url}/teams", admin, {"name": f"team-{team}"})["api_key"] for team in range(TEAMS)]
            keys.append(post(f"{url}/keys", admin, {"name": "all", "teams": "*"})["api_key"])
            send(cluster, keys, 0)
            post(f"{url}/flush", admin, {})
        (copy / "keys").write_text(json.dumps(keys))
        copy.rename(sealed)
    keys = json.loads((sealed / "keys").read_text())
    for binary in binaries:
        print(binary)
        subprocess.run(["cp", "-aT", sealed, copy], check=True)
        # Nodes size themselves by the cores that they start on.
        os.sched_setaffinity(0, cores[:6])
        with running(binary, copy, port) as cluster:
            os.sched_setaffinity(0, cores[6:])
            for at, process in enumerate([*cluster["nodes"], cluster["store"]]):
                for thread in os.listdir(f"/proc/{process['pid']}/task"):
                    os.sched_setaffinity(int(thread), cores[2 * at :][:2])
            measure(cluster, keys[-1], "sealed", asked[0])
            send(cluster, keys, 1)
            measure(cluster, keys[-1], "unsealed", asked[1])
        shutil.rmtree(copy)


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Times the harness's bursts with the request log off, on, on, off, and so on. The harness checks every answer.

    python experiments/teams/log_cost.py HARNESS FOLDER [OPTIONS OF BURST...]

A burst's CPU is that of the nodes from its start until the next one's, by when its entries are saved.
"""

import json
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "measures"))
from compare import cpu_of, post

# The seconds before each burst, and the bursts that only warm the caches.
LEAD_IN, WARM = 3, 4


def main(harness, folder, *options):
    command = [harness, "burst", "--dir", folder, "--lead-in", str(LEAD_IN), *options]
    figures, done, before, team = ([], []), 0, 0, f"ops-{int(time.time())}"
    is_on = lambda burst: burst % 4 in (1, 2)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bursts:
        for line in bursts.stdout:
            print(line, end="", flush=True)
            if not line.startswith("burst "):
                continue
            cluster = json.loads(next(Path(folder).rglob("cluster.json")).read_text()) if done == 0 else cluster
            url, admin = cluster["nodes"][0]["url"], cluster["admin_token"]
            key = post(f"{url}/v1/admin/teams", admin, {"name": team})["api_key"] if done == 0 else key
            try:
                setting = json.dumps({"team": team if is_on(done + 1) else None}).encode()
                headers = {"Authorization": f"Bearer {admin}", "Content-Type": "application/json"}
                urllib.request.urlopen(urllib.request.Request(f"{url}/v1/admin/log", setting, headers, method="PUT")).close()
                if done == WARM - 1:
                    print("entries so far:", post(f"{url}/v1/search", key, {"count": True})["total"])
                time.sleep(LEAD_IN - 0.2)
                cpu = sum(map(cpu_of, cluster["nodes"]))
            except OSError:
                # The nodes have stopped after the last burst.
                continue
            if done >= WARM:
                figures[is_on(done)].append((cpu - before, float(line.split()[-5]), float(line.split()[-2])))
                print(f"  log {'on' if is_on(done) else 'off'}: {cpu - before:.2f} CPU-seconds", flush=True)
            done, before = done + 1, cpu
    ratios = [[100 * (new / old - 1) for old, new in zip(off, on)] for off, on in zip(*figures)]
    for name, rows in zip(("off", "on", "percent more than the neighbour without"), (*figures, ratios)):
        each = (f"{statistics.mean(it):.2f} ± {statistics.stdev(it) / len(it) ** 0.5:.2f}" for it in zip(*rows))
        print(f"{name}, {len(rows)} bursts: CPU-seconds {{}}, median {{}}, p99 {{}}".format(*each))
    sys.exit(bursts.returncode)


if __name__ == "__main__":
    main(*sys.argv[1:])

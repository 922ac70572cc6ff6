"""Promised (docs/recovery.md, Moving unsealed spans): "That moves every span, annotation and removal of one that only
the old nodes hold". The bucket is gone, the old node keeps running and acknowledging, and a backup is restored
beside it. The operator runs the recipe, switches the clients, and runs it again for what came between.

What goes wrong: the second run takes the first one's copies for the new cluster's own, and drops updates and
removals, with exit status 0. The recipe of 0.3.0 moved the updates.

CONTROL=1: only the last run.
"""

import subprocess
import time

from rigs.base import LOAD, NODE, PORT, untested, verdict
from rigs.recovery import CONTROL, Site, version


def note(d, node):
    c.must(
        "POST",
        "/v1/annotations",
        key,
        {"annotations": [{"trace_id": "%032x" % n, "name": "v", "value": v} for n, v in d.items()]},
        node=node,
    )


def state(node):
    hits = c.must("POST", "/v1/search", key, {"fields": ["text"], "order": "oldest"}, node=node)["hits"]
    return [h["fields"]["text"][0] for h in hits], {
        int(a["trace_id"], 16): a["value"] for a in c.must("GET", "/v1/annotations", key, node=node)["annotations"]
    }


def run(*args, **more):
    code, said = c.cli(*args, **more)
    if code:
        untested(said)


def restore():
    run("restore", "--store-url", backup, "--yes")
    c.ports.append(PORT + 10)
    c.nodes.append(
        c.spawn(
            "node1",
            NODE,
            "node",
            "--data-dir",
            c.folder(1),
            "--store-url",
            backup,
            "--port",
            PORT + 10,
            "--peer-port",
            PORT + 11,
            "--cores",
            2,
            *c.flags,
        )
    )
    if not c.ready(nodes=[1]):
        untested("the new cluster did not start")


def rescue():
    """The recipe of the binary's own manual."""
    keep = ["--keep", "since-restore"] if "--keep" in c.cli("import", "--help")[1] else []
    with open(c.dir + "/u.json", "w") as f:
        subprocess.run(
            [c.bin, "export", "--unsealed", "--annotations", "--url", f"http://127.0.0.1:{PORT}", "--key", key],
            stdout=f,
            check=True,
        )
    run("import", c.dir + "/u.json", *keep, "--url", f"http://127.0.0.1:{PORT + 10}", key=key)


with Site(n=1, seeds=1, flags=["--ledger-groups", 1, "--replicas", 1]) as c:
    c.extra.append(
        c.spawn(
            "store2",
            LOAD,
            "store",
            "--dir",
            c.dir + "/store2",
            "--listen",
            f"127.0.0.1:{PORT + 41}",
            "--latency-ms",
            1,
            "--fail-rate",
            0,
        )
    )
    backup = f"http://127.0.0.1:{PORT + 41}/b"
    key = c.team("a")
    c.save(key, [version(n, "original") for n in (1, 2)])
    note({1: "original", 2: "original"}, 0)
    time.sleep(1)
    run("backup", "--store-url", c.bucket, "--to", backup)
    c.faults(outage=True)
    c.save(key, [version(3, "draft")])
    note({3: "draft", 4: "draft"}, 0)
    restore()
    if not CONTROL:
        rescue()
    c.save(key, [version(3, "final")], node=0)
    note({3: "final", 4: None}, 0)
    rescue()
    got = state(1)
    verdict(
        got != (["original", "original", "final"], {1: "original", 2: "original", 3: "final"}),
        f"span 3 and note 3 were final, and note 4 removed; the new cluster has {got}",
    )

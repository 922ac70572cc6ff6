"""Promised (docs/admin-api.md): a revocation or a team's deletion "returns once the bucket has it too, so that no
restore undoes it". The docs excuse an outage. While the bucket is down, a team's key and a key across teams are
revoked, and a team is deleted. All nodes' disks are then lost, the bucket returns, and is restored.

What goes wrong: each call got the same 200 and `{}` as a lasting one, and all three keys read again. A reply that
tells of the risk passes.

CONTROL=1 leaves the bucket up.
"""

import shutil
import subprocess
import time

from rigs.access import ADMIN, CONTROL, Teams
from rigs.base import LOAD, span, untested, verdict, wait

with Teams() as c:
    acme, gone = c.make("acme"), c.make("gone")
    own, wide = c.key("acme", "read"), c.across()
    for key in acme, gone:
        c.save(key, [span(1, 1, {"t": "private"})])
    c.op("POST", "/flush", {})
    time.sleep(2)
    if not CONTROL:
        c.extra[0].kill()
        c.extra[0].wait()
        time.sleep(6)
    replies = [
        c.ask("DELETE", "/v1/admin" + path, ADMIN, secs=0)[:2]
        for path in ("/teams/acme/keys/" + own["id"], "/keys/" + wide["id"], "/teams/gone")
    ]
    for i, node in enumerate(c.nodes):
        node.kill()
        node.wait()
        shutil.rmtree(f"{c.dir}/n{i}")
    if not CONTROL:
        c.extra.append(
            c.spawn(
                "store",
                LOAD,
                "store",
                "--dir",
                f"{c.dir}/store",
                "--listen",
                f"127.0.0.1:{c.store}",
                "--latency-ms",
                c.latency,
                "--fail-rate",
                0,
            )
        )
    restore = lambda: (
        subprocess.run(
            [c.bin, "restore", "--store-url", f"http://127.0.0.1:{c.store}/b", "--yes"],
            env=c.env,
            capture_output=True,
            timeout=100,
            check=False,
        ).returncode
        == 0
    )
    if not wait(restore, 90):
        untested("the restore failed")
    c.nodes = [c.start(i) for i in range(3)]
    if not c.ready():
        untested("the restored cluster did not start")
    later = [c.ask("POST", "/v1/search", key, {"q": "private"})[0] for key in (own["api_key"], wide["api_key"], gone)]
verdict(
    any(reply == (200, {}) and st == 200 for reply, st in zip(replies, later)),
    f"the three calls got {replies}; after the restore their keys got {later}",
)

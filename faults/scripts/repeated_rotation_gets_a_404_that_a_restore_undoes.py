"""Promised (docs/admin-api.md): a revocation or a rotation "returns once the bucket has it too, so that no restore
undoes it. So does a 404 for one that is repeated", so "repeat the request until it gets a 200 or a 404". While the
bucket is down, a key is rotated without an Idempotency-Key. Another is revoked, and its team is deleted. The rotation
and the revocation are repeated. All disks are then lost, and the bucket returns and is restored.

What goes wrong: both repeats get their 404 at once, and both keys read again after the restore.

CONTROL=1 leaves the bucket up.
"""

import shutil
import time

from rigs.access import ADMIN, CONTROL, Teams
from rigs.base import span, untested, verdict, wait

with Teams() as c:
    for team in "acme", "gone":
        c.save(c.make(team), [span(1, 1, {"t": "private"})])
    rotated, revoked = c.key("acme", "read"), c.key("gone", "read")
    c.op("POST", "/flush", {})
    c.faults(outage=not CONTROL)
    time.sleep(1)

    def remove():
        calls = ("POST", f"acme/keys/{rotated['id']}/rotate"), ("DELETE", f"gone/keys/{revoked['id']}")
        return [c.ask(method, "/v1/admin/teams/" + path, ADMIN, secs=0)[0] for method, path in calls]

    first = remove()
    c.ask("DELETE", "/v1/admin/teams/gone", ADMIN, secs=0)
    second = remove()
    for i, node in enumerate(c.nodes):
        node.kill()
        node.wait()
        shutil.rmtree(f"{c.dir}/n{i}")
    c.faults(outage=False)
    bucket = f"http://127.0.0.1:{c.store}/b"
    if not wait(lambda: c.cli("", "restore", "--store-url", bucket, "--yes").returncode == 0, 90):
        untested("the restore failed")
    c.nodes = [c.start(i) for i in range(3)]
    if not c.ready():
        untested("the restored cluster did not start")
    later = [c.ask("POST", "/v1/search", key["api_key"], {"q": "private"})[0] for key in (rotated, revoked)]
verdict(
    any(told in (200, 404) and st == 200 for told, st in zip(second, later)),
    f"the rotation and the revocation got {first}, their repeats {second}, and after the restore the old keys {later}",
)

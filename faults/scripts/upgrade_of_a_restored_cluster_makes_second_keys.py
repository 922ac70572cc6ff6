"""Promised (docs/admin-api.md): a request that is repeated with its Idempotency-Key, "on any node, returns the same key
and makes no other". A cluster of 0.4.0 (LAST_RELEASE names that binary) was once restored. Afterwards it makes a team and a
key, and rotates one. Its nodes are upgraded in turn, and the requests are repeated. Another key is then made,
and that request is repeated on a node that has gone back to 0.4.0. All are repeated once more in format 7.

What goes wrong: the team gets a 409, the rotation a 404, and the other request makes a second key.

CONTROL=1 was never restored.
"""

import shutil
import sys
import time

from rigs.access import ADMIN, CONTROL, Teams
from rigs.base import E, untested, verdict, wait

c = Teams()
c.bin = E("LAST_RELEASE") or untested("LAST_RELEASE names no binary of 0.4.0")
with c:
    c.make("acme")
    old = c.key("acme", "read")["id"]
    c.op("POST", "/flush", {})
    if not CONTROL:
        for i, node in enumerate(c.nodes):
            node.kill()
            node.wait()
            shutil.rmtree(f"{c.dir}/n{i}")
        bucket = f"http://127.0.0.1:{c.store}/b"
        if not wait(lambda: c.cli("", "restore", "--store-url", bucket, "--yes").returncode == 0, 90):
            untested("the restore failed")
        c.nodes = [c.start(i) for i in range(3)]

    def ask(path, body, node=None):
        st, reply, _ = c.ask(
            "POST", "/v1/admin/teams" + path, ADMIN, body, node, headers={"Idempotency-Key": "once" * 8}
        )
        return reply["api_key"][-6:] if st == 200 else st

    calls = ("", {"name": "globex"}), ("/acme/keys", {"scope": "full"}), (f"/acme/keys/{old}/rotate", None)

    def replace(nodes, binary):
        c.bin = binary
        for i in nodes:
            c.nodes[i].terminate()
            c.nodes[i].wait()
            c.nodes[i] = c.start(i)
            if not c.ready(60):
                untested("a node did not start again")
        time.sleep(2)

    first = [ask(*call) for call in calls]
    replace(range(3), sys.argv[1])
    calls += (("/acme/keys", {"scope": "read"}),)
    second = [ask(*call) for call in calls]
    first.append(second[-1])
    replace([0], E("LAST_RELEASE"))
    back = [ask(*call, 0) for call in calls]
    replace([0], sys.argv[1])
    c.op("POST", "/upgrade", {"format": 7})
    raised = [ask(*call) for call in calls]
verdict(
    not first == second == back == raised,
    f"the requests got {first}, after the upgrade {second}, on 0.4.0 again {back}, and in format 7 {raised}",
)

"""Promised (CONTRACT.md): a span of the request log "has `tidewrack.team`". docs/teams.md answers "Who read acme?" with
`@tidewrack.team:=acme`. Teams are named by a SHA-256, and by two ids. A key across teams reads each, and each is
given a key.

What goes wrong: the team is `[redacted]` in both entries, so that question finds neither.

CONTROL=1 has names of plain words.
"""

import hashlib

from rigs.access import CONTROL, Teams
from rigs.base import untested, verdict, wait

IDS = [hashlib.sha256(b"acme").hexdigest(), "4412345678901234-fc8fbb96-73fa-4fa5-997b-6ddb6a0b4c96"]

with Teams() as c:
    names = ["acme", "globex"] if CONTROL else IDS
    for name in names:
        c.make(name)
    wide, ops = c.across()["api_key"], c.log_on()
    for name in names:
        c.find(wide, q="needle", teams=[name])
        c.key(name, "read")

    def count(more=""):
        q = f'(@tidewrack.query:=needle OR @http.route:="/v1/admin/teams/{{team}}/keys") {more}'
        return c.find(ops, q=q, limit=0, count=True)["total"]

    if not wait(lambda: count() == 4, 20):
        untested(f"{count()} of 4 requests are logged")
    found = [count(f'@tidewrack.team:="{name}"') for name in names]
verdict(found != [2, 2], f"of each team's 2 entries, {found} name it")

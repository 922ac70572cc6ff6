"""Promised (docs/teams.md, The request log): "API keys and the admin token are replaced by [redacted], wherever they
stand." A team hunts for leaked credentials. It searches for another team's key as a URL has it, for a key's secret
after an escape, and for the admin token in capitals (searches ignore case). It also sends a key in the path with
escapes, and as the HTTP method.

What goes wrong: all are in the log, and a key that is read from there works.

CONTROL=1 searches for the plain key and token.
"""

import json

from rigs.access import ADMIN, CONTROL, Teams
from rigs.base import untested, verdict, wait

with Teams() as c:
    ops, acme, _ = c.log_on(), c.make("acme"), c.make("globex")
    secrets = {}

    def key(way):
        k = c.key("globex", "read")["api_key"]
        secrets[way] = k.split("_")[2]
        return k

    def search(q):
        c.find(acme, q=q)

    search(key("plain"))
    search(ADMIN)
    secrets["admin token"] = ADMIN
    if not CONTROL:
        search('"key=%s"' % key("query with %5F").replace("_", "%5F"))
        search(key("query without tw_")[3:])
        search('"secret:\\n%s"' % key("secret after \\n").split("_")[2])
        search('REGEX("tw_\\\\d+_%s")' % key("pattern").split("_")[2])
        search(ADMIN.upper())
        c.ask("GET", "/v1/traces/" + key("path").replace("_", "%5F"), acme)
        c.ask(key("method"), "/v1/search", acme, secs=0)
    for i in range(3):
        c.find(acme, node=i, q="lastone")
    if not wait(lambda: len(c.find(ops, q="lastone @tidewrack.team:=acme")["hits"]) >= 3, 20):
        untested("the log is behind")
    text = "".join(
        json.dumps(c.must("GET", "/v1/traces/" + h["trace_id"], ops)) for h in c.find(ops, limit=1000)["hits"]
    ).lower()
    kept = [way for way, secret in secrets.items() if secret in text]
verdict(kept, f"{len(kept)} of {len(secrets)} secrets are in the log: {kept}")

"""Promised (docs/teams.md, The request log): floods are summed up "past 100 such refusals in 3 s on one node". Each
read is logged with its team and query; only a flood's refusals may be summed up. For 12 s a revoked write key sends
paths of 18 KB, in 12 kinds by route and method. Beside it a key across teams searches acme ten times a second.

What goes wrong: the count of 100 starts anew with each MiB that is saved, so nearly every refusal is stored whole,
free of any limit, at 30 MB/s or more. When the flood has filled the log's memory, the other key's reads lose their
team and query, so "Who read acme?" misses them.

CONTROL=1 sends short paths.
"""

import collections
import os
import random
import socket
import time

from rigs.access import CONTROL, Teams
from rigs.base import now, span, threads, untested, verdict

with Teams() as c:
    ops, acme, _ = c.log_on(), c.make("acme"), c.make("globex")
    c.save(acme, [span(1, 1)])
    wide, old = c.across(), c.key("globex", "write")
    c.op("DELETE", "/teams/globex/keys/" + old["id"])
    c.ask("POST", "/v1/search", old["api_key"], {}, node=0)
    end, seen = now() + 12, collections.Counter()

    def client(i):
        s = socket.create_connection(("127.0.0.1", c.ports[0]), 20)
        while now() < end and seen["refusals"] < 30000:
            if not i:
                c.find(wide["api_key"], node=0, q="password", teams=["acme"])
                seen["reads"] += 1
                time.sleep(0.1)
                continue
            path = (
                "/v1/traces/"
                + os.urandom(6 if CONTROL else 6000).hex("-", 2)
                + random.choice(["", "/transcript", "/annotations", "/spans/1"])
            )
            s.sendall(
                f"{random.choice(['GET', 'POST', 'PUT'])} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {old['api_key']}\r\n\r\n".encode()
            )
            s.recv(4096)
            seen["refusals"] += 1

    threads(4, client)
    time.sleep(11)
    if seen["refusals"] < 10000:
        untested(f"too few requests were sent: {dict(seen)}")
    count = lambda q: c.find(ops, q=q, count=True, limit=0)["total"]
    spans, named = (
        count('@tidewrack.key_id:="%s"' % old["id"]),
        count('@tidewrack.key_id:="%s" @tidewrack.team:=acme @http.response.status_code:200' % wide["id"]),
    )
    size = c.status("ops")["ingested_bytes"] // 10**6
verdict(
    spans > 12 * 101 * 6 or named < seen["reads"],
    f"{seen['refusals']} refusals became {spans} spans, and the log has {size} MB; {named} of {seen['reads']} reads of another key are logged with their team",
)

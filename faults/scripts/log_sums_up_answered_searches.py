"""Promised (CONTRACT.md): each read becomes a span with `tidewrack.query`, and only "a flood's refusals may be summed
up". Two clients search a healthy cluster for 15 KB of base64, one search after another, for 10 s.

What goes wrong: cleaning a query of secrets takes longer than its search. The log falls behind, and sums up searches
that got a 200, without their queries and stats.

CONTROL=1 has short queries.
"""

import base64
import os

from rigs.access import CONTROL, Teams
from rigs.base import call, clients, untested, verdict, wait

with Teams() as c:
    key, ops = c.make("acme"), c.log_on()
    query = {"q": '"%s"' % base64.b64encode(os.urandom(30 if CONTROL else 11_000)).decode()}
    got = clients(2, 10, lambda: call(c.ports[0], "POST", "/v1/search", key, query))

    def logged(more=""):
        q = f"@tidewrack.team:=acme @http.response.status_code:=200 {more}"
        return c.find(ops, q=q, limit=0, sum=["@tidewrack.requests"])["sums"]["@tidewrack.requests"]

    if not wait(lambda: logged() >= got[200], 30):
        untested(f"{logged()} of {got} are logged")
    lost = logged("NOT @tidewrack.query:*")
verdict(lost, f"the searches got {got}, and {lost} that were answered have no query in the log")

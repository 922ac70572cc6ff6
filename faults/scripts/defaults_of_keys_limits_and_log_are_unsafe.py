"""Three documented defaults that give more than the operator asked for.

`POST .../keys` with {} makes a key that reads and deletes. A key for "*" reads the request log, and so the text of
a query for a trace that was deleted since. `team limits --search-cpu` lifts the limit on ingest.

CONTROL=1 names a scope, the key's teams, and both limits.
"""

from rigs.access import ADMIN, CONTROL, Teams, tid
from rigs.base import span, trace, untested, verdict, wait

with Teams() as c:
    ops, acme, bad = c.log_on(), c.make("acme"), []
    c.save(acme, [span(1, 1), span(2, 1, {"t": "password hunter2"})])
    st, r, _ = c.ask("POST", "/v1/admin/teams/acme/keys", ADMIN, {"scope": "write"} if CONTROL else {})
    if st == 200 and trace(c, r["api_key"], 1, "DELETE")[0] == 200:
        bad.append("a key deletes")
    c.find(acme, q='"password hunter2"')
    c.must("DELETE", "/v1/traces/" + tid(2), acme)
    if not wait(lambda: c.find(ops, q='@tidewrack.team:=acme @http.route:="/v1/search"')["hits"], 20):
        untested("the log is behind")
    if c.find(c.across(["acme"] if CONTROL else "*")["api_key"], q="hunter2")["hits"]:
        bad.append("the log is read")
    for args in ["--ingest", "1MB"], ["--search-cpu", 2000] + (["--ingest", "1MB"] if CONTROL else []):
        run = c.cli("", "team", "limits", "acme", *args)
    if run.returncode == 0 and c.status("acme")["ingest_bytes_per_s"] is None:
        bad.append("a limit is lifted")
verdict(bad, f"shown: {bad}")

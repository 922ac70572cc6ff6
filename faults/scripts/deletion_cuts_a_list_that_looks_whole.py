"""Promised: a request sees one snapshot, and never gets a partial 200 (promises 2 to 4). A stream that can't be whole
breaks its connection.

It starts `GET /v1/unsealed` for one team and `GET /v1/annotations` for another, and reads them at 400 KB/s.
Meanwhile one of each team's 20 traces is deleted, and the extents are sealed. CONTROL=1 deletes nothing.

Both replies end as valid JSON with a 200, and have only a part of that trace: a state that the team never had. All
of the trace, none of it, or a broken connection would pass.
"""

import collections
import json
import time

from rigs.base import E, call, prose, request, span, trace, untested, verdict
from rigs.many import Many
from rigs.reads import Download

with Many(3, memory="2GiB", apart=False, latency="5-20") as c:
    a, b, text = c.team("spans"), c.team("notes"), prose(16000)
    for n in range(10):
        notes = [
            {"trace_id": "%032x" % t, "span_id": "%016x" % (n * 50 + s + 1), "name": "verdict", "value": prose(400)}
            for t in range(1, 21)
            for s in range(50)
        ]
        if call(c.port(), "POST", "/v1/annotations", b, {"annotations": notes})[0] != 200:
            untested("annotations were refused")
    for n in range(40):
        if c.put(a, request([span(t, n * 20 + t, {"input.value": text}) for t in range(1, 21)]), 5)[0] != 200:
            untested("spans were refused")
    lists = [Download(c.ports[0], a, "GET", "/v1/unsealed"), Download(c.ports[1], b, "GET", "/v1/annotations")]
    time.sleep(1)
    if not E("CONTROL") and [trace(c, key, 7, "DELETE")[0] for key in (a, b)] != [200, 200]:
        untested("a deletion failed")
    if c.flush()[0] != 200:
        untested("the flush failed")
    time.sleep(16)
    if not all(it.status == 200 and (it.thread.is_alive() or it.broken) for it in lists):
        untested("a download was over too soon")
    ids = [
        lambda j: (p["traceId"] for x in j for r in x["resourceSpans"] for s in r["scopeSpans"] for p in s["spans"]),
        lambda j: (p["trace_id"] for p in j["annotations"]),
    ]
    bad, said = False, []
    for name, it, of, each in zip(["/v1/unsealed", "/v1/annotations"], lists, ids, [40, 500]):
        body = it.finish()
        if it.broken:
            bad |= bool(E("CONTROL"))
            said.append(f"{name} broke off")
            continue
        got = collections.Counter(int(t, 16) for t in of(json.loads(body)))
        cut = {t: n for t, n in got.items() if n != each}
        bad |= bool(cut) or len(got.keys() - {7}) < 19
        said.append(f"{name} ended well with {len(got) - len(cut)} whole traces, and {got[7]} of {each} for trace 7")
verdict(bad, "; ".join(said))

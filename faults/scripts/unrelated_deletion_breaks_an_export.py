"""Promised: `POST /v1/export` streams all spans of its traces from one snapshot (docs/api.md, Traces), and a request
that is alone on a healthy cluster is answered (promise 5).

It exports 20 traces, and reads the reply at 400 KB/s. Meanwhile a trace that is NOT in the export is deleted, and
the extents are sealed.

CONTROL=1 deletes nothing.

The node breaks the connection, though all 20 traces are unchanged.
"""

import time

from rigs.base import E, prose, request, span, trace, untested, verdict
from rigs.many import Many
from rigs.reads import Download

with Many(3, memory="2GiB", apart=False, latency="5-20") as c:
    key, text = c.team("acme"), prose(16000)
    bodies = [
        request([span(t, n * 20 + t, {"input.value": text}, name="exported-span") for t in range(1, 21)])
        for n in range(40)
    ] + [request([span(99, 1, {"x": "other"})])]
    if any(c.put(key, body, 5)[0] != 200 for body in bodies):
        untested("spans were refused")
    export = Download(c.ports[0], key, "POST", "/v1/export", {"trace_ids": ["%032x" % t for t in range(1, 21)]})
    time.sleep(1)
    if not E("CONTROL") and trace(c, key, 99, "DELETE")[0] != 200:
        untested("the deletion failed")
    if c.flush()[0] != 200:
        untested("the flush failed")
    time.sleep(16)
    if export.status != 200 or not (export.thread.is_alive() or export.broken):
        untested("the download was over too soon")
    spans = export.finish().count(b"exported-span")
verdict(
    export.broken or spans != 800, f"the export {'broke off' if export.broken else 'ended'} after {spans} of 800 spans"
)

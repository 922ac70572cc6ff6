"""Promised (docs/api.md): of annotations with one identity the one saved last stands, as with spans, whose updates
"take turns, at 50 or more a second". Four clients keep updating one annotation, and four more one span. `tidewrack
annotate` sets that annotation once, and `tidewrack import` saves 2,000 of which it is one.

What goes wrong: the commands are overtaken try after try, and end with a 412, so none of the 2,000 is saved. The
same import of a span gets its turn at once.

CONTROL=1: the other clients update another annotation.
"""

import collections
import json
import threading
import time

from rigs.base import CONTROL, NOW, E, call, now, request, span, threads, untested, verdict
from rigs.notes import Noted, note, sid, tid

with Noted() as c:
    key, stop, seen = c.team("a"), False, collections.Counter()

    def busy(j):
        for i in range(100000):
            if stop:
                return
            if j < 4:
                seen[
                    call(
                        c.ports[j % 3],
                        "POST",
                        "/v1/annotations",
                        key,
                        {"annotations": [note(1, "other" if CONTROL else "state", i)]},
                    )[0]
                ] += 1
            else:
                call(c.ports[j % 3], "POST", "/v1/traces", key, request([span(1, 1, {"state": f"{j} {i}"})]))

    threading.Thread(target=threads, args=(8, busy), daemon=True).start()
    time.sleep(1)
    one = {
        "traceId": tid(1),
        "spanId": sid(1),
        "name": "mine",
        "startTimeUnixNano": str(NOW + 1),
        "endTimeUnixNano": str(NOW + 1001),
    }
    runs = {}
    for name, args, text in [
        ("import of the span", ["import", "-"], json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": [one]}]}]})),
        ("annotate", ["annotate", tid(1), "state", "mine"], ""),
        (
            "import of annotations",
            ["import", "-"],
            json.dumps({"annotations": [note(t + 1, "state", "imported") for t in range(2000)]}),
        ),
    ]:
        began = now()
        r = c.cli(key, *args, "--retry-for", E("RETRY", "30s"), input=text)
        runs[name] = (r.returncode, round(now() - began, 1))
        print(name, r.stderr.strip()[:200])
    stop = True
    if seen[200] < 10:
        untested("the other clients saved too little")
    verdict(any(code for code, _ in runs.values()), f"(status, seconds): {runs}, while the others got {dict(seen)}")

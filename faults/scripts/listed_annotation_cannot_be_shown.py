"""Promised (docs/recovery.md): `lost-and-found list` gives each entry's version, and `lost-and-found show TEAM
VERSION` its content. Three nodes. An annotation is saved, and another value with a comment gets a 412. Two nodes
are lost, and `accept-loss` lists that value.

What goes wrong: `show` with the listed version says "no span with that version is listed".

CONTROL=1: a span takes the annotation's place.
"""

import time

from rigs.base import request, untested, verdict
from rigs.recovery import CONTROL, Site, version


def send(text, **more):
    if CONTROL:
        return c.ask("POST", "/v1/traces", key, request([version(1, text)]), **more)[0]
    return c.ask(
        "POST",
        "/v1/annotations",
        key,
        {"annotations": [{"trace_id": "%032x" % 1, "name": "n", "value": 1, "comment": text}]},
        **more,
    )[0]


with Site() as c:
    key = c.team("a")
    c.flushed()
    c.faults(outage=True)
    if (got := [send("first"), send("second", headers={"Tidewrack-Revision": "0"})]) != [200, 412]:
        untested(f"the requests got {got}")
    time.sleep(0.5)
    c.kill(1, 2)
    c.faults(outage=False)
    c.accept_loss()
    listed = c.listed("a")[0] or untested("nothing is listed")
    code, said = c.cli("lost-and-found", "show", "a", listed[0]["version"])
    verdict(code or "second" not in said, f"show exits with {code}: {said[:80]}")

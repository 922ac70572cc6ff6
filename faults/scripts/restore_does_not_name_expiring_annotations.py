"""Promised (docs/recovery.md, bug 444): the restored cluster "at once erases what is past" the backup's retentions, and
"the report names those teams". That is the operator's only cue for `--without-retention`.

Goes wrong: a team is not named if it is annotations that would go, as those that have outlived their spans.

CONTROL=1 gives the team a span of the same age too.
"""

import time

from rigs.backups import Lab, Nodes, Store
from rigs.base import CONTROL, span, verdict, wait


def run(*args):
    status, said = lab.cli(*args)
    assert status == 0, said
    return said


def annotations(cluster):
    return cluster.must("GET", "/v1/annotations", key)["annotations"]


with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, store.url + "/live", 1, flags=["--ledger-groups", 1])
    key = c.team("acme")
    run("team", "retention", "acme", "10s", "--yes", "--url", c.url)
    c.must("POST", "/v1/annotations", key, {"annotations": [{"trace_id": "%032x" % 1, "name": "v", "value": 1}]})
    if CONTROL:
        c.put(key, [span(1, 1, start=time.time_ns())])
    run("backup", "--store-url", store.url + "/live", "--to", store.url + "/backup", "--url", c.url)
    run("team", "retention", "acme", "1d", "--yes", "--url", c.url)
    time.sleep(12)
    assert annotations(c)
    report = run("restore", "--store-url", store.url + "/backup", "--yes")
    restored = Nodes(lab, store.url + "/backup", 1)
    is_gone, is_named = wait(lambda: not annotations(restored), 15), "acme" in report
    verdict(is_gone and not is_named, f"the annotation is gone: {is_gone}; the report names its team: {is_named}")

"""Promised (docs/promises.md): `deletions_pending` counts the traces that may still be in the bucket, "old versions
included", and a deleted trace leaves within `--seal-after` plus a minute. docs/deployment.md lists what a store
must do, and does not ask that listings are current.

The bucket has versioning, and its listings of versions are up to 2 s behind. A trace is deleted, after the first
sweep.

Goes wrong: the listing that follows the deletion of the segment shows no marker yet, and the version as current.
That passes for "nothing to erase". `deletions_pending` is 0, and the text stays until the next sweep, which can be
an hour away. CONTROL=1: listings are current.
"""

import re
import time
import urllib.parse

from rigs.backups import Lab, Nodes, Proxy, Store, plain
from rigs.base import CONTROL, call, now, span, untested, verdict, wait
from rigs.upkeep import canary, delete, holding, info

with Lab() as lab:
    store, stale, listed = Store(lab, "--versioning"), {}, []

    def hook(method, path, _, body):
        query = urllib.parse.parse_qs(urllib.parse.urlsplit(path).query, True)
        if method == "POST" and "delete" in query:
            for name in re.findall("<Key>(data/.*?)</Key>", body.decode()):
                stale[name] = now(), call(store.port, "GET", f"/b?versions=&prefix={name}", "")[1]
        if "versions" in query and (old := stale.get(query["prefix"][0])):
            listed.append(path)
            if now() < old[0] + 2 and not CONTROL:
                return 200, {"Content-Type": "application/xml"}, old[1]

    c = Nodes(lab, Proxy(lab, store.port, hook).url + "/b", 1, flags=["--ledger-groups", 1, "--seal-after", "5s"])
    key, word = c.team("acme"), canary()
    c.put(key, [span(777, 1, {"text": word})] + plain(0, 100))
    c.flush()
    if not holding(store.dir, [word]):
        untested("the scan does not see the text")
    time.sleep(35)
    delete(c, key, 777)
    is_done = wait(lambda: info(c, "acme")["deletions_pending"] == 0, 70)
    left = holding(store.dir, [word])
    if not stale:
        untested("no segment was deleted")
    verdict(
        left or not is_done,
        f"{info(c, 'acme')['deletions_pending']} deletions are pending, and the text is in {sorted(left.get(word, []))}",
    )

"""Promised (docs/promises.md): "A deleted trace is hidden from every request that starts after the acknowledgment", it
leaves the nodes' logs, and a damaged segment "delays only its own text".

One segment of a seal goes missing before the seal's checkpoint, so its holders keep the extent (bug 489). A trace of
another segment is deleted.

Goes wrong: the deletion ends though the journals keep its text, and `export --unsealed` has the trace again.

CONTROL=1 leaves the segment in the bucket.
"""

import threading
import time
import urllib.parse
from pathlib import Path

from rigs.backups import Lab, Nodes, Proxy, Store, s3_error
from rigs.base import CONTROL, span, verdict, wait
from rigs.upkeep import canary, delete, holding, info


def hook(method, path, *_):
    if method == "PUT" and "checkpoints" in path and held.is_set():
        return s3_error(503, "SlowDown")


def is_erased():
    return not info(c, "a")["deletions_pending"]


with Lab() as lab:
    store, held, words = Store(lab), threading.Event(), {trace: canary() for trace in range(1, 201)}
    flags = ["--ledger-groups", 1, "--seal-after", "2s", "--segment-max-spans", 100]
    c = Nodes(lab, Proxy(lab, store.port, hook).url + "/live", 1, flags=flags)
    key = c.team("a")
    c.flush()
    held.set()
    c.put(key, [span(trace, 1, {"text": word}) for trace, word in words.items()])
    assert wait(lambda: info(c, "a")["segments"] == 2, 30)
    places = holding(store.dir + "/live", words.values())
    lost = min(min(places.values(), key=min))
    trace = next(trace for trace, word in words.items() if word in places and lost not in places[word])
    file = Path(store.dir, "live", urllib.parse.quote(lost, safe=""))
    content = file.read_bytes()
    if not CONTROL:
        file.unlink()
    held.clear()
    time.sleep(8)
    delete(c, key, trace)
    has_ended = wait(is_erased, 40)
    status, exported = lab.cli("export", "--unsealed", "--url", c.url, "--key", key)
    assert status == 0, exported
    file.write_bytes(content)
    assert wait(is_erased, 90), "the deletion stays pending though the segment is back"
    is_out = words[trace] in exported
    verdict(is_out or (has_ended and not CONTROL), f"it ended without the segment: {has_ended}; exported: {is_out}")

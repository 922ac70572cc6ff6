"""Promised (docs/promises.md): a damaged segment "delays only its own text".

In a cluster of format 5, a seal's segment goes missing before its checkpoint. Its team has also had a merge since the
last one, whose output is whole. Another team of the ledger group deletes a trace.

Goes wrong: no checkpoint is written, so that team's text stays in the bucket.

CONTROL=1 raises the format first.
"""

import threading
import time
import urllib.parse
from pathlib import Path

from rigs.backups import Lab, Proxy, Store, plain, s3_error
from rigs.base import span, verdict, wait
from rigs.formats import in_format_5
from rigs.upkeep import canary, delete, holding, info


def hook(method, path, *_):
    if method == "PUT" and "checkpoints" in path and held.is_set():
        return s3_error(503, "SlowDown")


with Lab() as lab:
    store, held, word, secret = Store(lab), threading.Event(), canary(), canary()
    c = in_format_5(lab, Proxy(lab, store.port, hook).url + "/live", ["--seal-after", "2s"])
    key, other = c.team("a"), c.team("b")
    c.put(other, [span(1, 1, {"text": secret}), span(2, 2)])
    for first in (1000, 2000):
        c.put(key, plain(first, 10))
        c.flush()
    held.set()
    assert c.compact(20) and wait(lambda: info(c, "a")["segments"] == 1, 20)
    c.put(key, [span(1, 1, {"text": word})])
    assert wait(lambda: info(c, "a")["segments"] == 2, 20)
    for name in holding(store.dir + "/live", [word])[word]:
        Path(store.dir, "live", urllib.parse.quote(name, safe="")).unlink()
    held.clear()
    time.sleep(6)
    assert holding(store.dir, [secret])
    delete(c, other, 1)
    is_erased = wait(lambda: not holding(store.dir, [secret]), 60)
    named = c.admin("GET", "/status")["erasure_refused"]
    verdict(not is_erased, f"the other team's text is erased: {is_erased}; erasure_refused: {named}")

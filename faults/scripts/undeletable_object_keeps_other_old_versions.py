"""Promised (docs/promises.md): a deleted trace leaves the bucket within --seal-after plus a minute, old versions
included.

Does: in a bucket with versioning, the store answers AccessDenied to the deletion of one object. Later a trace that
is in other objects is deleted. CONTROL=1 refuses nothing.

Goes wrong: that trace's text stays in an old version that the store would let go, and `erasure_refused` is null.
"""

import base64
import hashlib
import http.client
import http.server
import os
import time
import urllib.parse

from rigs.backups import Lab, Nodes, Proxy, Store, plain
from rigs.base import CONTROL, span, verdict, wait
from rigs.upkeep import canary, delete, holding

with Lab() as lab:
    store, locked = Store(lab, "--versioning"), []

    def hook(method, path, headers, body):
        if locked and not CONTROL and method == "POST" and locked[0] in body:
            body, out = (
                body.replace(b"<Object><Key>" + locked[0] + b"</Key></Object>", b""),
                b"<DeleteResult></DeleteResult>",
            )
            if b"<Key>" in body:
                h = http.client.HTTPConnection("127.0.0.1", store.port)
                h.request(method, path, body, {"Content-MD5": base64.b64encode(hashlib.md5(body).digest())})
                out = h.getresponse().read()
            return (
                200,
                {},
                out.replace(
                    b"</DeleteResult>",
                    b"<Error><Key>"
                    + locked[0]
                    + b"</Key><Code>AccessDenied</Code><Message>no</Message></Error></DeleteResult>",
                ),
            )

    c = Nodes(lab, Proxy(lab, store.port, hook).url + "/b", 1)
    key = c.team("a")
    c.put(key, plain(0, 20))
    c.flush()
    locked.append(urllib.parse.unquote(os.path.basename(store.files("b")[0])).encode())
    delete(c, key, 1)
    time.sleep(30)
    word = canary()
    c.put(key, [span(99, 99, {"t": word})])
    c.flush()
    assert holding(store.dir, [word])
    delete(c, key, 99)
    gone = wait(lambda: time.sleep(2) or not holding(store.dir, [word]), 90)
    verdict(
        not gone,
        f"the text is in {sorted(holding(store.dir, [word]).get(word, ()))}, and erasure_refused is {c.admin('GET', '/status')['erasure_refused']}",
    )

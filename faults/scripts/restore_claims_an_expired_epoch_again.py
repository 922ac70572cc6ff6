"""Promised (docs/recovery.md): the rescue "moves every span, annotation and removal of one that only the old nodes hold".
And (bug 334) a bucket outlives a rule that expires its oldest records.

A cluster has been restored once, and its record `epochs/1` has expired since. It is restored again, and its unsealed
spans are moved as the manual says.

Goes wrong: the restore claims epoch 1 again, so all that the old cluster had sealed passes for "sent since the restore".
The rescue drops the acknowledged update and the removal of an annotation, with status 0.

CONTROL=1 keeps the record.
"""

import os
import subprocess
import time

from rigs.backups import BIN, Lab, Nodes, Store
from rigs.base import CONTROL, span, verdict


def run(*args):
    status, said = lab.cli(*args)
    assert status == 0, said
    return said


def restored():
    run("restore", "--store-url", bucket, "--yes")
    return Nodes(lab, bucket, 1)


def save(text, note):
    old.put(key, [span(1, 1, {"text": text})])
    old.must("POST", "/v1/annotations", key, {"annotations": [{"trace_id": "%032x" % 1, "name": "n", "value": note}]})


with Lab() as lab:
    store = Store(lab)
    first, bucket = Nodes(lab, store.url + "/first", 1), store.url + "/live"
    key = first.team("a")
    run("backup", "--url", first.url, "--store-url", first.store_url, "--to", bucket)
    first.stop()
    old = restored()
    save("old", "removed later")
    old.flush()
    if not CONTROL:
        os.unlink(*store.files("live", "named/epochs/"))
    save("new", None)
    old.stop()
    new = restored()
    old.start()
    time.sleep(3)
    with open(lab.dir + "/unsealed.json", "w") as file:
        subprocess.run([BIN, "export", "--unsealed", "--url", old.url, "--key", key], stdout=file, check=True)
    run("import", "unsealed.json", "--keep", "since-restore", "--url", new.url, "--key", key)
    got = new.search(key, fields=["text", "note.n"])["hits"][0]["fields"]
    verdict(got["text"] != ["new"] or got.get("note.n"), f"after the rescue the span has {got}")

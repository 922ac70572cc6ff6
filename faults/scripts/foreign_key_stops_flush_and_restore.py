"""Promised: what is not the cluster's in its bucket is passed over (engine/src/store/mod.rs:443), and `restore` brings
back what was flushed.

Does: another tool puts the key `data//x` in the bucket, as a copy to a path with a doubled slash does. CONTROL=1
puts `data/x`.

Goes wrong: every listing of `data/` fails. So do `flush`, `restore` and all sweeps.
"""

from rigs.backups import ADMIN, Lab, Nodes, Store, plain
from rigs.base import CONTROL, call, verdict

with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, store.url + "/b", 1)
    c.put(c.team("a"), plain(0, 50))
    c.flush()
    assert call(store.port, "PUT", "/b/data/x" if CONTROL else "/b/data//x", "", b"x")[0] == 200
    restore = lab.begin("restore", "--store-url", c.store_url)
    flush = c.ask("POST", "/v1/admin/flush", ADMIN, {}, tries=1)
    said = restore.communicate(timeout=100)[0]
    print(flush, said)
    verdict(
        flush[0] != 200 or "about 50 spans" not in said,
        f"flush got a {flush[0]}, and restore said: {said[:110].strip()}",
    )

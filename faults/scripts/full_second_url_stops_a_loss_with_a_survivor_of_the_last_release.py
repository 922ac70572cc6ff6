"""Said to be fixed (bug 495): a second URL that answers reads and takes no writes does not stop `accept-loss`.

Goes wrong: it still does if one of two remaining nodes runs release 0.3.0 (FORMAT_5).

CONTROL=1 starts both with this release.
"""

import time

from rigs.backups import BIN, Lab, Nodes, Proxy, Store, plain, s3_error
from rigs.base import CONTROL, E, untested, verdict

refused = []

with Lab() as lab:
    store, old = Store(lab), E("FORMAT_5") or untested("FORMAT_5 names no binary of 0.3.0")
    proxy = Proxy(lab, store.port, lambda method, *_: method in refused and s3_error(403, "QuotaExceeded"))
    c = Nodes(lab, f"{store.url}/first,{proxy.url}/second", 5, bin=old, flags=["--ledger-groups", 1])
    c.put(c.team("a"), plain(0, 20))
    c.flush()
    c.bin = BIN
    for node in range(2 if CONTROL else 1):
        c.stop(node)
        c.start(node)
        assert c.ready()
    refused.append("PUT")
    c.stop(2, 3, 4)
    time.sleep(3)
    status, said = lab.cli("accept-loss", "--yes", "--url", c.url.split(",")[0], "--retry-for", "20s")
    verdict(status, f"accept-loss exits with {status}: {said[:200]}")

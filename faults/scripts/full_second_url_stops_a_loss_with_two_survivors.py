"""Said to be fixed (bug 490): a second URL that answers reads and takes no writes does not stop `accept-loss`.

Goes wrong: it still does if more than one node remains. The cluster stays down, and so can't make room either.

WAY=locked leaves one node, and has the URL refuse deletions too. CONTROL=1 leaves one node beside the full URL.
"""

import time

from rigs.backups import Lab, Nodes, Proxy, Store, plain, s3_error
from rigs.base import CONTROL, E, verdict

refused, is_locked = [], E("WAY") == "locked"

with Lab() as lab:
    store = Store(lab)
    proxy = Proxy(lab, store.port, lambda method, *_: method in refused and s3_error(403, "QuotaExceeded"))
    c = Nodes(lab, f"{store.url}/first,{proxy.url}/second", 5, flags=["--ledger-groups", 1])
    c.put(c.team("a"), plain(0, 20))
    c.flush()
    refused += ["PUT", "POST", "DELETE"] if is_locked else ["PUT"]
    c.stop(*range(1 if CONTROL or is_locked else 2, 5))
    time.sleep(3)
    status, said = lab.cli("accept-loss", "--yes", "--url", c.url, "--retry-for", "20s")
    assert status == 0 or "QuotaExceeded" in said, said
    verdict(status, f"accept-loss exits with {status}: {said[:160]}")

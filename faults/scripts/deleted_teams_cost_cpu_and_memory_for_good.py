"""Promised: a deleted team is gone, and no node passes --memory-limit. The ledger's room counts only living teams.

Does: makes and deletes 5,000 teams, as a CI with a team for each run would. CONTROL=1 sends only the deletions.

Goes wrong: the idle node's CPU and memory grow with each team that ever was, also after a restart.
"""

import time

from rigs.backups import ADMIN, Lab, Nodes, Store
from rigs.base import CONTROL, threads, verdict

with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, store.url + "/b", 1)
    c.team("a")

    def idle():
        c.stop()
        c.start()
        assert c.ready()
        time.sleep(15)
        pid = c.procs[0].pid
        cpu = lambda: sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15]))
        before = cpu()
        time.sleep(10)
        return (cpu() - before) / 10, next(
            int(l.split()[1]) >> 10 for l in open(f"/proc/{pid}/status") if l.startswith("VmRSS")
        )

    def churn(i):
        for n in range(50):
            if CONTROL:
                c.ask("DELETE", f"/v1/admin/teams/t{i}-{n}", ADMIN)
            else:
                c.team(f"t{i}-{n}")
                c.ask("DELETE", f"/v1/admin/teams/t{i}-{n}", ADMIN)

    before = idle()
    threads(100, churn)
    after = idle()
    assert len(c.admin("GET", "/teams")["teams"]) == 1
    verdict(
        after[0] > 2 * before[0] + 1,
        f"with one team, the idle node took {before[0]}% of a core and {before[1]} MiB; now it takes {after[0]}% and {after[1]} MiB",
    )

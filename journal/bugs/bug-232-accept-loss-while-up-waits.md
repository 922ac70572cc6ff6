# Bug 232: `accept-loss --dir` failed while `up` waited for it

**Found by** a model tester, on real processes.

**How it showed.** After a restart with a lost folder, `up` waited and advised `accept-loss`. That said "no cluster is serving".

**Cause.** `--dir` read only `cluster.json`, which appears once the cluster serves.

**Fix.** After its 10 s of patience, a command reads `starting.json`, which `up` keeps until the cluster serves, if a node listens there.

**First attempt.** It took the ports from `founding.json`, which has only those of the first start. A model tester gave `up` another `--base-port`.

**Test.** `a_loss_is_accepted_through_the_folder_while_up_waits` in `faults/test_accept_loss.py`.

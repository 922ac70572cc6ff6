# `accept-loss --dir` failed while `up` waited for it

**Found by** a model tester, on real processes.

**How it showed.** After a restart with a lost folder, `up` waited and advised `accept-loss`. That said "no cluster is serving".

**Cause.** `--dir` read only `cluster.json`, which appears once the cluster serves.

**Fix.** After its 10 s of patience, a command takes the ports and the admin token from `founding.json`, if a node listens there.
If `up` was given another `--base-port` than at first, the command still needs `--url`.

**Test.** `a_loss_is_accepted_through_the_folder_while_up_waits` in `faults/test_accept_loss.py`.

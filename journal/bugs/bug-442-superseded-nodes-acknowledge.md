# Bug 442: superseded nodes acknowledged revocations and other changes

A model tester ran old nodes beside a restored cluster, with the old URL first. Six commands exited with 0 and had no effect in the restored cluster.

**Cause.** Each change had to check the lease itself, and only two did.

**Fix.** One layer checks it before and after every change to teams, keys and the log (`api/superseded.rs`). The 503 makes a command go on to its next URL. A request with `Tidewrack-Rescue` still changes the old cluster, so a rescue can make a key there.

**Cost.** A change waits for a look at the bucket that is overdue, as after a pause, and gets a 503 after 4.5 s.

**What is left.** The status of old nodes does not name the restore. Their `/readyz` does.

**Test.** `test_a_change_passes_over_nodes_that_a_restore_has_replaced` in `faults/test_slips.py`, which fails on 0.3.0.

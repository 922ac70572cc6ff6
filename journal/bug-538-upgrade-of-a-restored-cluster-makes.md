# Bug 538: An `Idempotency-Key` that is repeated across a rollback, or the upgrade of a restored cluster, makes a second key or fails (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. The fix of bug 381 derives keys in two ways, and `node/secrets.rs` then looks for only one.

**Open.** No fix has been tried.

**Test.** `faults/scripts/upgrade_of_a_restored_cluster_makes_second_keys.py`, which is expected to fail, and says how it shows.

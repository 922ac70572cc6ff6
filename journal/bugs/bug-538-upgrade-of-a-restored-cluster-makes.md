# Bug 538: An `Idempotency-Key` that was repeated across a rollback, or the upgrade of a restored cluster, made a second key or failed

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause.** The fix of bug 381 switched to a new derivation once no member ran 0.3.0, though one could still go back. And it honoured a former key only in epoch 0, which a cluster that was ever restored has left.

**Fix.** Keys are derived as 0.3.0 does until format 6 is raised. After that a former key is honoured until the cluster is restored or accepts a loss, which `Roster::branch` tells (`node/secrets.rs`).

**Cost.** Bug 381 is fixed only from the raise on. Nothing else can work: a node that has gone back must return the key that a new node gave, and it knows one derivation.
The roster and its `Leap` gain a field in format 6.

**Test.** The script `upgrade_of_a_restored_cluster_makes_second_keys`, which now also rolls a node back and raises the format.

# Bug 238: A restore undoes a revocation that a node took without the bucket

**Found by** a model tester, on real processes.

**How it showed.** 4 of 4 runs with one node cut off from a healthy bucket, and 4 of 4 at 0.1 s after an outage of 13 s. The control was 0 of 4.

**Cause.** `checkpoint_revocation` in `node/flush.rs` judges by its own node's way to the bucket, though the group's leader stores the checkpoint. Other failures of the wait are only logged.

**Open.** No fix was tried yet, and it has no test. A sketch: judge as `while_writable` does.

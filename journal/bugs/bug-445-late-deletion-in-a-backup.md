# Bug 445: A run from an older source deleted a newer run's objects

**Found by** a model tester, on real processes.

**How it showed.** One destination was fed from two generations. The older one's last deletion was held up while the newer one's run finished. Both exited with 0, and the backup lacked its only segment.

**Cause.** A run deleted all that it had listed and did not need. That is safe only if no later state of the source needs it.

**Fix.** It deletes only what its own checkpoints prove to be garbage for good, by the rule that nodes use (`garbage` in `bucket/backup.rs`).

**Cost.** Objects of a later state stay until a run has caught up with them.

**Test.** `a_late_deletion_takes_no_object_of_a_newer_source` in `faults/test_backup_runs.py`, which fails on 0.3.0. The tester's script waits for that deletion, so it now stops early.

# Bug 446: A restored backup kept deleted text in a killed run's objects

**Found by** a model tester, on real processes.

**How it showed.** After an `accept-loss`, a backup was killed and then restored. A trace was deleted there, and its text stayed in the bucket while `deletions_pending` was 0.

**Cause.** The run carried the source's epoch over only after its copying. So the restore claimed the same epoch, and took the objects that were left for outputs of its own jobs to come.

**Fix.** The epoch is carried over before any object of it is copied.

**Cost.** A listing and a put for each group, in the first run after a loss.

**Test.** `no_object_reaches_a_backup_before_its_epoch` in `faults/test_backup_runs.py`, which fails on 0.3.0.

# Bug 456: A backup failed at its last step, and had replaced the earlier one

**Found by** a model tester, who tried to break the fix of [bug 310](bug-310-half-replaced-backup.md).

**How it showed.** A run's last record landed behind a restore's deed, and the run failed. After `restore --undo` the backup was the new one.

**Cause.** A run must look for rivals after it has made its checkpoints count, and did nothing if it found one.

**Fix.** It takes them back with one more record. If the destination takes no more writes, that is impossible, and the error says that it may hold either backup. Both are whole.

**Cost.** None for a run that succeeds.

**Test.** `a_run_that_loses_to_a_restore_at_its_last_step_changes_nothing` in `faults/test_backup_runs.py`, which fails with the first fix of bug 310.

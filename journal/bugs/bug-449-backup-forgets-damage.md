# Bug 449: A backup forgot damage that it had seen

**Found by** a model tester, on real processes.

**How it showed.** A run found a decayed copy, and was killed before it had replaced it. The next, with a small `--recheck`, said that earlier runs had seen it whole.

**Cause.** Only a finished transfer was noted.

**Fix.** Before a run reads objects again, it takes them off the record of whole ones. A first attempt, with [bug 311](bug-311-backup-over-decay.md), did that only when a transfer failed, which a kill comes before.

**Cost.** One put for each run. After a killed run, the next reads all that the killed one had meant to.

**Test.** `damage_that_a_killed_run_saw_is_not_forgotten` in `faults/test_backup_runs.py`, which fails on 0.3.0.

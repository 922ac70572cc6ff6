# Bug 454: Two backups that overlapped both succeeded, and left no segment

**Found by** a model tester, who tried to break the fix of [bug 310](bug-310-half-replaced-backup.md). No release had it.

**How it showed.** A run from an older generation began while a newer one stored its checkpoints. Each then deleted what only the other needed.

**Cause.** In 0.3.0 both took one number, so one failed. Now the second took the next, and looked only for higher ones.

**Fix.** A run fails if any other has taken a step since it began (`Signs` in `bucket/backup/runs.rs`). The fix of [bug 445](bug-445-late-deletion-in-a-backup.md) stops the older one's deletion too.
Putting the source's state into the first record was weighed, but then a killed run would have shut older sources out.

**Cost.** Both of two runs may fail, which leaves the earlier backup.

**Test.** `runs_from_two_sources_that_overlap_leave_the_backup_whole` in `faults/test_backup_runs.py`, which fails with the first fix of bug 310.

# Bug 310: A killed backup had replaced part of the earlier one

**Found by** a model tester, on real processes.

**How it showed.** Sixteen teams were deleted by mistake, and the next run was killed. The backup then held ten of them.

**Cause.** A run stored the groups' checkpoints in turn. Each counted at once, and its older one was deleted before the next group's was stored.

**Fix.** A run announces its number, stores all checkpoints, and then writes one record that makes them count (`bucket/backup/runs.rs`). It deletes only after that. A failure to delete no longer fails the run, since the backup is the new one by then. The report names it.

The first idea needed no records: a number counts once every group has it. But earlier releases left groups at different numbers after a failed run, and a checkpoint that arrived damaged would have counted as there.

**What is left.** `restore` of 0.3.0 knows nothing of these records. It reads a finished backup as before, and after a killed run it sees the mixture, all of whose objects are there.

**Cost.** Two puts and a few listings for each run. The groups are now stored four at a time, and the deed is read twice in all, not once for each.

**Test.** `a_run_that_is_killed_leaves_all_of_the_earlier_backup_or_all_of_the_new` in `faults/test_backup_runs.py`. On 0.3.0 the backup held 16, 12, 4, 2 and then 0 teams.

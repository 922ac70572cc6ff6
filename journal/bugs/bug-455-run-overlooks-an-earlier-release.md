# Bug 455: After a killed backup, the next overlooked a run of 0.3.0

**Found by** a model tester, who tried to break the fix of [bug 310](bug-310-half-replaced-backup.md). No release had it.

**How it showed.** Both exited with 0, and the backup lacked a segment that the run of 0.3.0 had deleted.

**Cause.** The killed run's record made the new run skip a number, which 0.3.0 then took. The new run looked only for higher ones.

**Fix, cost and test** are those of [bug 454](bug-454-overlapping-runs-both-finish.md): any new checkpoint of the first group is a step of another run. Only the tester's script has both releases.

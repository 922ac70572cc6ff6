# Bug 458: A backup that is killed after the raise closes the earlier one to 0.3.0

**Found by** a model tester, who tried to break the fix of [bug 310](bug-310-half-replaced-backup.md).

**How it shows.** A backup has format 5. The format is raised, and the next run is killed before its last record. `restore` of 0.3.0 then refuses that backup. This release restores the earlier one whole.

**Cause.** 0.3.0 counts the unfinished run's checkpoints, which are of format 6.

**Not changed.** Storing them under other names first would hide them from 0.3.0, but they are what keeps its `backup` from running beside this one. Nothing is lost, the refusal is clear, and after the raise there is no way back.
[Upgrades](../../docs/upgrades.md) says which backups the old release refuses.

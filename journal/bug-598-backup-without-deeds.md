# Bug 598: `backup` refused a destination whose deeds had expired

**Found by** a model tester, on real processes.

**How it showed.** Such a backup could be restored and copied, but not updated.

**Cause.** The fix of bug 334 covered only the source.

**Fix** (`bucket/backup.rs`). A destination without deeds is taken if its checkpoints and runs are those of a backup of this cluster, and the run writes the deeds again.

**Cost.** If the source is a backup without deeds too, it is still refused, since the two may be one.

**Test.** `a_backup_without_its_first_records_is_updated_…` in the simulation's `restores/records.rs`.

# Bug 598: `backup` refused a destination whose deeds had expired

**Found by** a model tester, on real processes.

**How it showed.** Such a backup could be restored and copied, but not updated.

**Cause.** The fix of bug 334 covered only the source.

**Fix** (`bucket/backup.rs`). A destination without deeds is taken if its checkpoints and runs are those of a backup of this cluster, and the run writes the deeds again.

If the source is a backup without deeds too, the two may be one. So a token is written to each of the destination's URLs, and must show at none of the source's (`bucket/deedless.rs`).

**Cost.** Those few requests, in that case alone.

**Tests.** The two `a_backup_without_its_first_records_…` in the simulation's `restores/records.rs`.

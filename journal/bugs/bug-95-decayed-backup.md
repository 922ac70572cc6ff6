# Bug 95: `backup` trusted a copy that had decayed, and a damaged segment's 503 said to retry

**Found by** a model tester, from the journal's own caveats. Another showed it on real processes.

**How it showed.** One bit of a backup was flipped. The next `backup` exited with 0, and its restore failed. A search that needed a damaged segment was told to retry in a second, for good.

**Cause.** A run took whatever the backup's last checkpoint listed for whole. And every 503 had a retry hint.

**Fix.** A run reads through every object that it keeps, and copies a damaged one again. If the source has lost it too, the run fails and names it.
A read that fails on a missing or corrupt segment, which the newest view still lists, gets a 503 without a hint, and the commands don't retry that. Writes keep their hint, which SDKs need.

**Not done.** Comparing sizes or ETags is cheap, but a store keeps those beside the bytes, so they miss just this.

**Cost.** An update reads the whole backup, where it read nothing of it: 70 TB at the target's size. [The earlier decision](../backup.md) was against that, but a backup that reports success must be restorable. A run now reads [a bounded part in turn](../backup-at-scale.md#not-reading-what-is-kept).

**Tests.** In the simulation's `damage.rs`: `a_backup_replaces_its_copies_that_have_decayed_and_fails_if_it_cannot` and `only_a_refusal_for_a_damaged_segment_says_that_retrying_cannot_help`.
In `faults/test_backups.py`: `a_backup_that_succeeds_can_be_restored_though_an_earlier_copy_decayed`.

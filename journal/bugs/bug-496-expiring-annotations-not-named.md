# Bug 496: `restore` named no team whose annotations would expire

**Found by** a model tester, on real processes.

**How it showed.** A retention was made longer after a backup. The report was silent, and the restored cluster erased the team's annotations.

**Cause.** The report went by the starts in a segment's bounds, which for annotations are not their times. It also left out the lost and found.

**Fix.** It uses the times that expiry uses, for both (`bucket/restore.rs`).

**Cost.** None.

**Test.** `faults/scripts/restore_does_not_name_expiring_annotations.py`. The lost and found has none.

# Bug 621: After a restore, clocks that went back lost an annotation

**Found by** a model tester, on real processes. The fix of bug 592 had undone that of [bug 511](bug-511-annotation-under-an-old-date.md) there.

**How it showed.** A restored team got a retention of 30 days. An annotation was saved while all clocks were 40 days behind, and was gone with the right date.

**Cause.** Annotations are dated no earlier than the last time that was not on probation. After a restore that was 1970.

**Fix** (`ledger/probation.rs`). An advance from no known date does not count there. The date that a correction has taken back does, since that may come before the next tick.

**Attempt.** At first the correction noted that time itself. The simulation passed, but half of the runs on real processes still failed, most likely since a tick with a reading from before the step cleared it.

**Cost.** If the date of the restore was the wrong one, that team's annotations are dated ahead for a day, and expire late. A tester found the same without a restore, if a first retention is set under a wrong date while the bucket is silent.
In both, nothing confirmed either date, and the later one loses nothing. A test in `retention/open.rs` is expected to fail for it.

**Test.** `a_note_that_is_saved_under_an_old_date_after_a_restore_…` in the simulation's `retention/probation.rs`.

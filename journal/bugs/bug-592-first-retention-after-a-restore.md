# Bug 592: After a restore, a first retention under a wrong date erased spans

**Found by** a model tester, on real processes.

**How it showed.** A bucket was restored on machines that were 40 days ahead, and a retention was set. With the right date the spans were gone. Without the restore they would only have been hidden.

**Cause.** A checkpoint has no calendar, so a restored group took its first date for sure.

**Fix** (`ledger/calendar.rs`). A group that has been through a restore or a loss, and knows no date, takes its first for a leap. For a day, what a first retention expires is [on probation](bug-315-wrong-date-at-a-start.md).

**Turned down.** A date in the checkpoint would help no backup of format 5.

**Attempts.** A retention that was lifted within a tick then kept its expired spans for a day, which a test showed. Setting one now shortens the probation at once.

**Cost.** In that day, such spans leave the bucket as late as the promise allows, and not at once. It caused bugs [620](bug-620-fast-clock-after-a-restore.md) and [621](bug-621-old-date-after-a-restore.md).

**Test.** `a_first_retention_after_a_restore_…` in the simulation's `retention/probation.rs`.

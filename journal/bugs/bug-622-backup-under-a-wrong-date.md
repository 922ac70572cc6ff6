# Bug 622: Under a wrong date, a backup deleted the last copy of a lost segment's spans

**Found by** a model tester, on real processes. The fix of [bug 618](bug-618-lost-segment-on-probation-refuses-writes.md) caused it, and no release has it.

**How it showed.** A backup had two segments. They were merged, the result was lost, and the host started 40 days ahead. The next backup ended with 0 and deleted the two. A restore under the right date named no damage.

**Cause.** A segment that a date on probation hid counted as no loss, whatever the earlier backup had and whatever the command's own clock said.

**Fix** (`bucket/restore/expired.rs`). It counts as a loss if that date is ahead of the command's clock, or if the backup would give up a segment with some of its sequence numbers. Otherwise the report names it.

**Cost.** In that second case `backup` needs `--without-damaged` until the probation ends, also when the date is right.

**Tests.** `a_backup_under_a_wrong_date_…` and `a_lost_or_corrupt_segment_of_spans_…` in the simulation's `retention/probation.rs`.

# Bug 475: A start with an old date revived expired spans for good

**Found by** a model tester, on real processes.

**How it showed.** Spans expired in a stop. The machine then started with the date of before it for 8 s. They were back, and stayed with the right date.

**Cause.** The old date looked like a correction during [probation](bug-315-wrong-date-at-a-start.md). The return to the right one was a jump, which no cutoff follows at once.

**Fix** (`upkeep/expiry.rs`). The ledger remembers the date that was taken back. The cutoff follows a jump up to it, if the bucket's clock confirms that.

**What stays.** The spans show while every clock has the old date, since nothing tells that from a correction. If it outlasts the probation, the retention must be set again or the nodes restarted.

**Cost.** One field of format 6.

**Tests.** `what_an_old_date_brought_back_…` in the simulation's `retention/probation.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.

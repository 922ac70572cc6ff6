# Bug 332: `accept-loss` reported no loss, and left a team without searches

**Found by** a model tester, on real processes.

**How it showed.** With one bad bit on the last running holder, it said "Gave up 0". Searches and flushes then got a 503 for good.

**Cause.** Committed batches were counted by the journal's length, and never read.

**Fix.** Each node reads its journal for the look, and reports its holes (`node/rescue/roll.rs`). What lies behind one goes through the lost and found, as in [bug 330](bug-330-records-behind-a-gap.md), which has the cost.

**Left.** A batch that is in a tail in memory counts as held. If that tail is dropped before its seal, the command must be run again.

**Test.** `the_spans_behind_a_rotten_record_are_saved_or_listed_one_by_one`.

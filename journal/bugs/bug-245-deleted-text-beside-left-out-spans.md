# Bug 245: While spans were left out, deleted and expired ones stayed in the journals

**Found by** a model tester, on real processes. The fix of [bug 150](bug-150-lost-segment-locks-a-team.md) made it, so no release had it.

**How it showed.** After an `accept-loss` beside a missing segment, another trace of the last seconds was deleted. Its text stayed in every holder's journal for as long as the segment was missing, and `deletions_pending` was 0.

**Cause.** Holders kept all of a team's strays while any span of them was left out. A journal can only drop a whole extent.

**Fix** (`write/salvage/left_out.rs`, `ledger/left_out.rs`). Once the saved strays are sealed, the leader copies the spans that still wait to a new extent, an *extract*. The holders fetch it, and one command
lists it in the old extent's place, with the same order. That is repeated after each deletion, and when one of its spans expires. A deletion stays pending until then. If nothing is left to wait, reads are answered again.

**Cost.** While spans are left out, they are rewritten up to every 10 s, as long as the team deletes traces or they expire. A report of their loss counts only the batches that had such spans.

**Tests.** `removed_spans_leave_the_journals_…` in `faults/test_accept_loss.py`, and `a_trace_is_deleted_for_good_…` in the simulation's `losses/left_out.rs`, whose other tests now go through an extract too.
For that reason `the_report_counts_the_batches_…` there expects 2 batches in place of 3: the third has no span that waits, and is sealed.

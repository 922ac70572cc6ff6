# Bug 489: holders drop a seal that the replica lacks

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** Between a seal and its checkpoint, the store fails over for all nodes to a replica that lacks the segment. The holders drop their copies, so the spans are only in the store that failed.

**Cause.** A leader looks only for the successors of objects that have left. A seal replaces no object.

**Fix** (`upkeep/checkpoints.rs`, `ledger/unsecured.rs`). After a checkpoint, the leader looks for the segments of its new seals, and leaves those that it does not see out of its report. Their holders keep the extents, and `export --unsealed` gives their spans. That ends when the segment is back, has expired or is given up.

**Turned down.** Holding back the whole report would make every journal of the group grow. Undoing the seal would need no operator, but the ledger has by then forgotten the identities of the extent's spans, so resends would be saved twice.

**Attempts.** At first a group missed the seals from before its first checkpoint. Once it kept those, `export --unsealed` had spans for a second after their flush, so a flush now waits for the report.

**Cost.** Format 6, about one HEAD for each seal, and one more round to the bucket in a flush. Searches that need the segment fail until an operator acts.

**Test.** `test_a_holder_keeps_the_spans_of_a_seal_…` in `faults/test_copies.py`, which fails without the fix.

# Bug 467: taking on a lost longer retention revived flushed spans

**Found by** a model tester, on real processes. The fix of bug 333 caused it, and no release has it.

**How it showed.** Flushed spans expired in an outage of the bucket. The retention was lifted, and the ledger was lost. They stood again.

**Cause.** The longer retention took effect as of the checkpoint.

**Fix** (`ledger/retention.rs`). A receipt [has the cutoff that was lifted](bug-460-lost-short-retention.md), and the leap keeps that for all that the checkpoint has.

**Test.** `test_a_lost_longer_retention_revives_no_flushed_span` in `faults/test_retention_after_loss.py`.

# Bug 466: `accept-loss` took on a retention that had been shortened again

**Found by** a model tester, on real processes. The fix of bug 333 caused it, and no release has it.

**How it showed.** A retention was lifted and set again, and the ledger was lost. The team went on without one, and expired spans stood.

**Cause.** Only requests after a longer retention got receipts, so the last receipt was outdated.

**Fix** (`ledger/commit.rs`). The 64 requests after any change get them, unless it is the team's first retention. That is in no snapshot, so the stored state is as in 0.3.0.

**Left.** Nothing shows the shorter one if no write follows it, or if the leader has started from a later snapshot. The report says to set it again.

**Cost.** One more round for those requests.

**Test.** `test_a_lost_longer_retention_is_not_taken_on_…` in `faults/test_retention_after_loss.py`.

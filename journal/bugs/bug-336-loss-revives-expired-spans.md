# Bug 336: `accept-loss` brought expired spans back

**Found by** a model tester, on real processes. 0.2.0 did not have it.

**How it showed.** Unsealed spans expired, and the retention was lifted. One node was left after a power cut. Its log had all of that, yet the spans were back.

**Cause.** Their commits were taken back, and replayed under new numbers, which the lifted cutoff does not cover. The ledger can't expire an annotation at all, since it knows only its key.

**Fix** (`found/expiry.rs`). Each doubtful batch gets the cutoff of the number that its receipt or the log gives it. Its holder leaves out what is older, by an annotation's own time.
Without a number, what may have expired is listed. A copy that was sent again after the change is not dropped for one that may have expired, even if that ends later.

**Cost.** None. A holder of 0.3.0 ignores the cutoffs.

**Test.** `test_what_expired_before_a_longer_retention_stays_expired` in `faults/test_retention_after_loss.py`.

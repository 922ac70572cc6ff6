# Bug 460: a lost short retention destroyed spans that were acknowledged after it

**Found by** a model tester, on real processes.

**How it showed.** Spans expired, later ends for them were rejected, the retention was lifted, and they were sent again. Then the ledger was lost. No acknowledged version stood or was listed.

**Cause.** A lost commit was judged only by its own cutoff, so the expired copy displaced the acknowledged one.

**Fix** (`found/expiry.rs`, `write/gateway.rs`). A receipt also has the team's former cutoffs, and the last one judges every earlier batch as the ledger would have. That also mends bugs 464 and 467.
Of two copies with numbers, one is dropped for the other only if that is later or has no higher cutoff.

The gateway takes those cutoffs from a view. Lifting one closes the team's extents, so any view from after an extent's opening will do.

**Not taken.** Putting them into the commit's reply, which needs a new format. Using the highest cutoff of all later receipts, which misses a retention that no write met.

**Cost.** A gateway reads the team's view at most once more for each extent in which it writes receipts. If that fails, the committed request gets a 503.

**Test.** `test_what_a_lost_retention_expired_or_rejected_…` in `faults/test_retention_after_loss.py`.

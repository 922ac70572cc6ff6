# Bug 541: With a bucket that takes a second, no revocation is confirmed while others keep coming (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. Each try waits for all removals up to its own time, later ones too (`upkeep/checkpoints.rs`).

**Open.** No fix has been tried.

**Test.** `faults/scripts/steady_revocations_are_never_confirmed_by_a_slow_bucket.py`, which is expected to fail, and says how it shows.

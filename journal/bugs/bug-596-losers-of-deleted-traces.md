# Bug 596: A seal copied late spans of deleted traces to the bucket

**Found by** a model tester, by reading. The simulation confirmed it.

**How it showed.** While another extent's holders were silent, a span that had arrived for a deleted trace was in the lost and found, with no deletion pending.

**Cause.** Such a seal keeps the copies that never stood (bug 443), and those spans are among them.

**Fix** (`worker/losers.rs`). It asks the ledger and the archived ids which of their traces are deleted, and leaves those out. If the archived ids can't be read, it keeps only the losers of [copies that stand in another extent](bug-443-loser-of-a-lost-version.md), which an archived trace never has.

**Cost.** Such a seal reads those batches once more.

**Left.** Before format 6, or while the team is being repaired, the ledger does not tell which those are. Without the archived ids the seal then keeps all, since a loss would be worse.

**Tests.** `a_seal_that_keeps_its_losers_…` in the simulation's `losses/listed.rs`, and `a_seal_that_can_not_read_the_archived_ids_…` in `losses/losers.rs`. The latter also plays format 5, where it is expected to fail.

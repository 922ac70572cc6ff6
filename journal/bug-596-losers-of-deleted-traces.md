# Bug 596: A seal copied late spans of deleted traces to the bucket

**Found by** a model tester, by reading. The simulation confirmed it.

**How it showed.** While another extent's holders were silent, a span that had arrived for a deleted trace was in the lost and found, with no deletion pending.

**Cause.** Such a seal keeps the copies that never stood (bug 443), and those spans are among them.

**Fix** (`worker/losers.rs`). It asks the ledger and the archived ids which of their traces are deleted, and leaves those out. If that can't be told, it keeps all, since a loss would be worse.

**Cost.** Such a seal reads those batches once more.

**Test.** `a_seal_that_keeps_its_losers_…` in the simulation's `losses/listed.rs`.

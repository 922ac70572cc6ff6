# Bug 343: after a second loss, imported spans both stood and were listed

**Found by** a model tester, on real processes.

**How it showed.** The ledger was lost within seconds of an import.

**Cause.** Only a named import waited for a checkpoint.

**Fix.** Every import and discard does (`node/found.rs`). That costs one checkpoint for each page.

**Left.** From reading: if batches are given up before an object's replay is sealed, its discarded spans are listed again.

**Tests.** `what_was_discarded_is_not_listed_again_after_a_second_loss`, and the script `second_loss_lists_spans_that_stand`.

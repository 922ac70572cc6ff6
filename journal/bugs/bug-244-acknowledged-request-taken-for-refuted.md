# Bug 244: `accept-loss` dropped an acknowledged request that had an outdated version

**Found by** a model tester on real processes, and by reading. The fix of [bug 193](bug-193-paused-gateways-version-after-a-loss.md) made it, so no release had it.

**How it showed.** A running span was flushed, and then finished. A delayed running copy was acknowledged in one request with 100 new spans. The ledger's nodes were lost, every holder was whole,
and none of the 100 was left. The same happened if the copy was an exact retry, if a new retention had expired the span, or if two requests shared a span that was deleted or expired long before.

**Cause.** A request without a receipt that follows a rival is dropped as never acknowledged. But only the *standing* copy called for a receipt. The commit that had hidden the rival
was lost with the ledger's end, so the rival was met after all.

**Fix** (`ledger/settle.rs`). Dropping is sound only if every request that is committed after a copy with the same key and end gets a receipt. These are all the states that the earlier copy can be in:

| The earlier copy | The request |
|---|---|
| stands, or one of equal end does | has a rival, as before |
| was replaced by a later end, or its trace is deleted | has a span that loses, which now calls for a receipt |
| has expired, even if the retention was lifted since | has a span that starts before the highest cutoff so far, which now does too |
| was given up after an earlier loss | gets none. So nothing is dropped for a team that lists a batch which no node holds (`node/rescue/look.rs`) |

The receipt must also still be in the journals. A writer that had not heard of its extent's seal could put one there, and the holders would let go of it before a checkpoint had the commit.
So a receipt that lands in another extent than its request is written again, after a look at the ledger (`write/gateway.rs`). That and the table's last row were found by reading, and have no tests.

**Not taken.** Dropping no request at all, which brings bug 193 back. A look at the ledger before every receipt, which was tried: a writer that is cut off from the ledger then fails other gateways' updates.

**Cost.** A request with an outdated, deleted or expired span waits for one more small write to the journals. So does a backfill from before the cutoff of a retention that was lifted.

**Tests.** `an_acknowledged_request_with_an_outdated_version_…` in `faults/test_accept_loss.py`, and `an_acknowledged_request_is_kept_…` in the simulation's `losses/versions.rs`.

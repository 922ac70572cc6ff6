# Bug 270: `accept-loss` dropped an acknowledged request whose receipt was on a fill-in

**Found by** a model tester, on real processes. The fix of [bug 193](bug-193-paused-gateways-version-after-a-loss.md) made it, so no release had it.

**How it showed.** One of three ingest nodes was down, so a ledger node filled in as a holder. A second took an update with 100 new spans, and crashed before its receipt. Both came back.
The ledger's nodes and the third ingest node were lost, and none of the 100 was left. Zones also make fill-ins, with no node down.

**Cause.** A request that follows a rival and has no receipt is dropped if no receipt can be lost. Nodes without the role counted as holders only if the last roster had too few ingest nodes up, or a listed extent named them.
Neither shows a fill-in of the last seconds.

**Fix** (`node/rescue/look.rs`). Every lost member counts as a holder for a team if some holder is lost or doubted, or if fewer remaining nodes have one of its last extents than an extent has copies.
The request is then kept, and the report says that the order can't always be known.

**Not taken.** Counting every lost member always. It needs no argument about placement, but reopens bug 193 whenever nodes with only the ledger's role are lost.
The narrower rule relies on this: a receipt goes to a writer that was chosen when its request began, so a fill-in writes it only if an ingest node was down by then, and that node lacks the request's extent.
It does not cover a node that was taken for down and still got that extent, if the other ingest nodes then crash before the receipt.

**Open.** A second model tester showed that case on real processes: the request was dropped in all nine runs whose trigger fired, with no warning. Always counting every lost member should mend it, at the cost above. That has not been tried.

**Cost.** Bug 193 is open again if the ledger's nodes are lost and one holder is lost or was away: a failed version can replace an acknowledged one of equal end, and a failed request can be saved in part.

**Tests.** `faults/test_fill_ins.py`, whose last is expected to fail. For the cost, `a_failed_version_yields_to_a_resend_though_one_holder_…` in the simulation's `losses/versions.rs` is expected to fail.

**Closed** in 0.3.0 by the [lost and found](../lost-and-found.md), which replaces all of the above.

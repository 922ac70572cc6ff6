# Bug 193: `accept-loss` put a paused gateway's version over an acknowledged one

**Found by** a model tester, on real processes. The fix of [bug 149](bug-149-timed-out-version-after-a-loss.md) made it.

**How it showed.** Version 1 of a span waited on a paused gateway until its client gave up. Version 2, with the same end, was acknowledged elsewhere. The gateway resumed and wrote version 1, which was never committed. After the ledger's nodes were lost, version 1 stood.

**Cause.** A batch without a receipt was taken to follow all that was known when it began. A gateway reads its clock, and may ask the ledger, only after its pause.

**Fix** (`ledger/notes.rs`, `ledger/settle.rs`). While most holders are whole, so is every receipt. A request that has none and follows a rival was then never acknowledged, and is dropped whole. That is known if the rival

- is an earlier batch of its extent,
- has a receipt with a number that the request or its extent had seen, or
- is in the ledger that the group goes on from.

The ledger settles each part as it is saved, so the first fix left out that last case for a request of several parts. Now the leader checks all its parts against the segments and the ledger
before it saves the first (`write/salvage.rs`). If one meets a rival, a single command drops them all, and only in the first one's turn. That costs a second check and a read of the ledger for each such part.

[Bug 244](bug-244-acknowledged-request-taken-for-refuted.md) was a hole in "never acknowledged", and has the argument for it.

**Found beside it,** by reading. A team's first commit has the number 1, which was also the least place of a batch without a receipt. So a failed rival in the same extent outranked it. That place is now 0.

**A failed attempt.** At first such a batch was saved, and only lost its spans of equal end. Seed 110 of the random simulation showed that this saves a request in part, if it really was sent after its rival.

## What stays

A rival in a damaged segment is met only once that is back. The request's other spans are saved by then, and stay. The rival does too.

The two cases that bug 149 shows can't be known remain too, and the report names both. A late version wins over a first copy that is a stray in another extent.
It also wins if most holders are lost, as when two of three nodes with all roles are: it then looks just like an acknowledged update whose receipt is gone.

Since [bug 270](bug-270-receipt-on-a-fill-in.md), lost nodes without the role can count among those holders. That case is open again, and in the known issues.

**Tests.** `a_version_that_waited_on_a_paused_gateway_…` and `a_large_request_that_waited_…` in `faults/test_accept_loss.py`, `a_version_that_began_late_…` and `a_request_of_several_parts_…` in the simulation's `losses/versions.rs`, and those of `ledger/notes.rs`.

**Closed** in 0.3.0 by the [lost and found](../lost-and-found.md), which replaces all of the above.

# Bug 488: a newcomer on a copy served the original cluster until it had a verdict

**Found by** a model tester, on the fix of bug 305.

**How it showed.** A new node on a copy of the bucket read and changed the original cluster's data in its first second. If the copy refused writes, that never ended.

**Cause.** Its calls were stopped only once it knew that it had a copy.

**Fix.** A node that is no seed or voter, and whose data folder is unclaimed, makes no call to the ledger until it has passed or the roster lists it.

That held at first only for 3 s without a roster, since `accept-loss` must work from an empty data folder. Now the node goes on without one only when `accept-loss` asks it or tells it of a leap, or a group calls it as a member.

**Tests.** `faults/test_copies.py`, and `a_newcomer_on_a_copy_of_the_bucket_passes_on_no_request_…` in the simulation's `placement/readiness.rs`.

**Cost.** A new node serves no client until it has stored its token and others have seen it.

**Left.** Once `accept-loss` has been run on such a node, even for a report, it may call the ledger until a roster comes.

`…_after_a_report_of_accept_loss` shows what is left, and is expected to fail.

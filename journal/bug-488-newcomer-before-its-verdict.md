# Bug 488: a newcomer on a copy served the original cluster until it had a verdict

**Found by** a model tester, on the fix of bug 305.

**How it showed.** A new node on a copy of the bucket read and changed the original cluster's data in its first second. If the copy refused writes, that never ended.

**Cause.** Its calls were stopped only once it knew that it had a copy.

**Fix.** A node that is no seed or voter, and whose data folder is unclaimed, makes no call to the ledger until it has passed or the roster lists it.

**Test.** `faults/test_copies.py`.

**Cost.** A new node serves no client until it has stored its token and others have seen it.

**Left.** A node that gets no roster for 3 s may call the ledger until one comes, since `accept-loss` must work from an empty data folder.

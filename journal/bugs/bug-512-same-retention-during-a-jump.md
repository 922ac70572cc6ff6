# Bug 512: Setting the same retention during a jump erased all spans

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** All clocks jumped 40 days ahead for longer than the probation. A team whose retention was set again, unchanged, lost its spans, and another kept them.

**Cause.** The fix of bug 478 made that request follow any jump that the bucket confirms.

**Fix** (`node/admin.rs`). It does so only on a node that could not read the bucket's clock before the jump, which is the case of that bug.

**Cost.** If the bucket's clock started behind too, only a restart makes the cutoff catch up.

**Test.** `the_same_retention_again_…` in the simulation's `retention/probation.rs`.

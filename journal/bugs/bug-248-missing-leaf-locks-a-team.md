# Bug 248: After `accept-loss`, a missing leaf of deleted ids stopped all reads of its team

**Found by** a model tester, on real processes. No release had leaves.

**How it showed.** A leaf was missing, and a loss left one stray. Every search and trace read of the team got a 503 with a retry hint, until the leaf was put back.

**Cause.** A stray can't be saved without its leaf, which says whether its trace is deleted. The fix of [bug 150](bug-150-lost-segment-locks-a-team.md) left spans out only for segments, so this stray was tried for ever, and reads wait for strays.

**Fix** (`write/salvage.rs`). The spans whose traces are in the leaf's range are left out in the same way. The rest is saved, and only the reads that those could change get a 503, which names the object.

**What stays.** If the leaf has no copy, `restore --without-damaged` gives those spans up with it. Saving them unchecked could bring a deleted trace back.

**Test.** `a_missing_leaf_holds_up_only_…` in the simulation's `losses/left_out.rs`.

# Bug 680: Two fast clocks of five let a slow upload undo a later version

**Found by** a model tester, on real processes. The fix of [bug 658](bug-658-fast-clock-clears-a-slow-write.md) had left it.

**How it showed.** Two voters' clocks run 8% fast. Four of four uploads of 24 s replaced versions that were acknowledged 2 s after they began, though three voters objected.

**Cause.** Two narrow leaves were enough, which is a majority only of three. Likewise a gateway took its clock for slow only if all witnesses had gained on it.

**Fix** (`write/timeline.rs`, `write/standstill.rs`). Both take a majority.

**Test.** `two_slewed_clocks_of_five_…` in the simulation's `resends/updates.rs`.

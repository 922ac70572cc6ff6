# Bug 255: A retention that was set beside a dead node and a slow clock kept spans too long

**Found by** a model tester, on real processes.

**How it showed.** One of three nodes was down, and one had a clock 50 s behind. Spans were served 35 s past their expiry: 2 of 2 runs, and not with a right clock.

**Cause.** The mirror of [bug 246](bug-246-longer-retention-beside-a-fast-clock.md). A cutoff rose only to the earlier of two clocks that were up to a minute apart, and then kept that lag.

**Fix** (`members/clocks.rs`). Nothing tells which of the two is right, so a first or a shorter retention needs them within 10 s.

**A failed attempt.** At first a shorter retention counted from the time that the old cutoff had reached. A second model tester showed that this time can be a fast clock's own, from when it was the only one:
shortening then destroyed spans 50 s early, in 4 of 4 runs. No release had that.

**Found beside it,** by that tester. The pacing began anew with each change of retention and lost about 2 s, which added up. It now goes on through a longer one (`upkeep/expiry.rs`).

**Cost.** With two clocks 10 to 60 s apart and no third, such a retention gets a 503 that says so.

**Tests.** `two_clocks_that_are_under_a_minute_apart_…` and `a_cutoff_does_not_fall_behind_…` in the simulation's `retention/skew.rs`. They replace the failed attempt's test, which expected the shortening to be taken.

# Bug 255: A retention that was set beside a dead node and a slow clock kept spans too long

**Found by** a model tester, on real processes.

**How it showed.** One of three nodes was down, and one had a clock 50 s behind. Spans were served 35 s past their expiry: 2 of 2 runs, and not with a right clock.

**Cause.** The mirror of [bug 246](bug-246-longer-retention-beside-a-fast-clock.md). A cutoff rose only to the earlier of two clocks that were up to a minute apart, and then kept that lag.

**Fix** (`members/clocks.rs`). A shorter retention also counts from the time that the old cutoff had reached, and so does its preview. A first one has no such witness, and nothing tells which clock is right. So it needs them within 10 s.

**Cost.** With two clocks 10 to 60 s apart and no third, a first retention gets a 503 that says so.

**Test.** `beside_a_dead_node_and_a_slow_clock_…` in the simulation's `retention/skew.rs`, seen failing without the fix.

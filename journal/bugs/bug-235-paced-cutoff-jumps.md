# Bug 235: A clock that went from behind to ahead expired spans

**Found by** a model tester, on real processes. The fix of [bug 176](bug-176-slow-clock-beside-a-dead-node.md) made it, so no release had it.

**How it showed.** Only two clocks answered, and one went from 30 days behind to 30 days ahead. All 100 spans of a team were lost, though they were within its retention.

**Cause.** The leader remembered how far a cutoff was ahead of the earlier clock, and then added that to whichever clock was the earlier one.

**Fix** (`upkeep/expiry.rs`). The time that passes is taken from the leader's monotonic clock.

**Test.** `faults/test_clocks.py`.

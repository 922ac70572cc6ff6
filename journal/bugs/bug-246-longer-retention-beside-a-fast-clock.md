# Bug 246: A longer retention beside a dead node and a fast clock expired spans early

**Found by** a model tester, on real processes.

**How it showed.** Of three nodes one was down, and one had a clock 50 s ahead. A retention went from 10 s to 70 s, and spans were then gone for good at an age of 22 s: 2 of 2 runs, and none of three controls.

**Cause.** A cutoff moved back only as far as the later of the two clocks allowed. The [pacing](bug-176-slow-clock-beside-a-dead-node.md) then kept that lead for as long as the node was down.

**Fix** (`members/clocks.rs`). The new cutoff stands for the time that the old one had reached, within what the clocks say. Going by the earlier clock would have kept spans too long if that was the wrong one.
The proposer works it out, since the ledger must replay commands of format 3 as they were.

**Test.** `a_longer_retention_beside_a_dead_node_…` in the simulation's `retention/skew.rs`, seen failing without the fix.

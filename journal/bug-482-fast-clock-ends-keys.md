# Bug 482: One fast clock ended valid keys through a node whose clock was right

**Found by** a model tester, on real processes.

**How it showed.** With one node dead, one a year ahead and a bucket that hung, a valid key got a 401, and an annotation was dated a year ahead.

**Cause.** Nothing chose between the two clocks on a node that had not told the time before, so it took the later.

**Fix** (`members/clocks.rs`). The [remembered time](bug-476-lone-node-keeps-a-stale-time.md) chooses, which the reading of the bucket's clock at the start provides.

**What stays.** A node whose clock nothing has confirmed since its start still takes the later one.

**Cost.** None.

**Tests.** `a_fast_clock_beside_a_dead_node_…` in the simulation's `retention/dates.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.

# Bug 482: One fast clock ended valid keys through a node whose clock was right

**Found by** a model tester, on real processes.

**How it showed.** With one node dead, one a year ahead and a bucket that hung, a valid key got a 401, and an annotation was dated a year ahead.

**Cause.** Nothing chose between the two clocks on a node that had not told the time before, so it took the later.

**Fix** (`members/clocks.rs`). The [remembered time](bug-476-lone-node-keeps-a-stale-time.md) chooses, which the reading of the bucket's clock at the start provides.

**Second fix.** A node whose clock nothing has confirmed since its start has no third clock. A key that has ended by just one of the two then gets a 503 in place of a 401, and so does the list of keys.

**What stays.** Such a node dates annotations and the request log by the later clock. A short stop with one clock a year ahead looks just like a year's stop with one clock that has stood still. An annotation must be saved wherever a span can, and the earlier date could lose it.

**Cost.** That 503, also for a key that has really ended.

**Tests.** `a_fast_clock_beside_a_dead_node_…` and `a_key_that_only_one_of_two_clocks_…` in the simulation's `retention/dates.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.

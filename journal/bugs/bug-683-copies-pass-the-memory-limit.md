# Bug 683: Copies of kept extents took nodes past their memory limit

**Found by** two model testers, on real processes. The fixes of bugs 641 and 660 caused it, and no release has it.

**How it showed.** Seals of spans of 20 to 60 MB wait for a checkpoint, and a node gets an empty disk. Nodes with a limit of 1 GiB reached 1.0 to 1.6 GiB.

**Cause.** Each of eight leaders had it copy sixteen extents at once. Both it and the holders had a whole record in memory for each.

**Fix** (`tails/copy.rs`). A node copies one such extent at a time, as it does with unsealed ones. One that has the extent answers at once, so the waits for a silent holder still overlap.

**Test.** `a_node_that_lacks_many_kept_extents_…` in the simulation's `losses/copying.rs`.

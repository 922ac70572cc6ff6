# Bug 195: `accept-loss` gave up the strays of an earlier loss without counting them

**Found by** a model tester, as a lead from reading. It was reproduced in the simulation.

**How it showed.** Spans were [left out](bug-150-lost-segment-locks-a-team.md) for a missing segment, and all their holders were lost. The report said that it gave up 0 batches.

**Cause.** It counted only the batches of listed extents.

**Fix** (`node/rescue/look.rs`). It also counts the strays that still wait and that no remaining node holds. Once the saved ones are sealed, those are [only the batches with spans that wait](bug-245-deleted-text-beside-left-out-spans.md).

**Test.** `the_report_counts_the_batches_that_were_left_out_…` in the simulation's `losses/left_out.rs`.

# Bug 191: Spans that were left out were never copied again

**Found by** a model tester, on real processes.

**How it showed.** After an `accept-loss` beside a missing segment, each of three holders got an empty disk in turn, and all nodes were ready in between. Or two were drained, and the third lost its disk. Putting the segment back then gave every read of the team a lasting 503. Another `accept-loss` ended that, and the acknowledged spans were gone.

**Cause.** The fix of [bug 150](bug-150-lost-segment-locks-a-team.md) keeps such spans only in their strays' journals. Those are no listed extents, so a new disk did not fetch them, and a drain waited only for their last holder.

**Fix** (`ledger/left_out.rs`, `write/salvage/left_out.rs`).

- A starting node is told of them with its extents. So it copies what it lacks, and is not ready before.
- At each look at the segment, the leader has them copied to the holders that a new extent would get, the present ones first. The ledger then lists those instead.
- A drain waits until its node is no longer listed.

**Not taken.** Having a drain wait for the segment, which may never come back.

**Cost.** While spans are left out, one call every few seconds to each holder of each such extent.

**Tests.** The simulation's `losses/left_out.rs`: `spans_that_were_left_out_outlast_a_new_disk_in_each_holder` and `spans_that_were_left_out_move_on_when_their_holders_are_drained`.

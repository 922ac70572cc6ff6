# Bug 139: After `accept-loss`, a flush left out the spans that were yet to be saved again

Found by a model tester.

## How it showed

`accept-loss --yes`, `flush` and `backup` all exited with 0. The restored backup lacked 2,319 of 6,473 acknowledged spans.

## Cause

A flush waited only for listed extents, and the strays of [bug 102](bug-102-holders-spans-dropped.md) are in none until they are saved again. A drain did not look at them either.

## Fix

A flush waits for them and then seals again, or gets a 503 once none has been saved for 5 s (`node/flush.rs`). A node that holds some is not let go.

## Test

`a_flush_after_a_loss_waits_for_the_strays` in the simulation. `strays_yield_to_what_clients_send_after_the_loss_and_outlast_a_second` had relied on such a flush succeeding, and now wants the refusal. `a_drain_waits_for_the_strays_that_its_node_holds` covers the drain.

## A second find

The first fix passed over the strays of a team with a damaged segment, as searches already did. That mark outlasts the repair by minutes, so the next tester put the segment back, flushed, and lost
1,645 spans from a backup. Flushes and searches now wait for all strays. That shut a team out for good if the segment was lost, which is [bug 150](bug-150-lost-segment-locks-a-team.md). Test: `strays_hold_up_searches_and_flushes_beside_a_damaged_segment`.

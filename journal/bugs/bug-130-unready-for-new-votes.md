# Bug 130: All nodes failed `/readyz` while they could not take over votes

Found by a model tester.

## How it showed

One of four nodes was down for 30 s during an outage of the bucket. The other three became unready, so a load balancer would have had none.

## Cause

Each was given some of the dead node's seats, and `/readyz` wanted a vote in every group that listed the node. No voter is added until the bucket has heard of it ([bug 19](bug-19-old-disks-believed.md)).

## Fix

A node waits for all its seats only until it has first been ready, or after it has been away (`members/readiness.rs`). From then on only a seat that it has taken counts.

## Test

`nodes_stay_ready_while_they_cannot_take_over_the_votes_of_a_dead_one` in the simulation.

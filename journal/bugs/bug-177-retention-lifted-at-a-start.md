# Bug 177: A retention that was lifted during a start kept expired spans

Found by a model tester.

## How it showed

Spans expired while the cluster was stopped. A request to lift the retention was retried as the nodes started, and got its 200 before they were ready. The spans were searchable from then on.

## Cause

A longer retention first has the present one catch up ([bug 93](bug-93-expired-during-a-stop.md)). That was tried once, and did nothing while the node had no roster and so no clocks to ask.

## Fix

It is tried again for 2 s, and a node that still has no roster answers with a 503 (`node/admin.rs`). Any other node then lifts the retention all the same, so that an outage of the bucket can't force a team to lose spans.
[Bug 200](bug-200-slow-bucket-after-a-stop.md) replaced that.

## Test

`a_retention_that_is_lifted_while_the_nodes_start_keeps_nothing_that_expired_during_the_stop` in the simulation.

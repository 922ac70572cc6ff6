# Bug 73: One paused node hung the commands

Found by a model tester.

## How it showed

`export` waited for ever on a node that was paused in the middle of a trace. Beside a paused node it wrote 28 traces in 100 s, and without it 2,000 in 3 s.

## Cause

Only a reply's head had a timeout. Nothing remembered a silent node, so every third request waited 30 s for it.

## Fix

Every wait for a head or a part of a body goes through `Node::wait_for` (`cli/nodes.rs`). After 5 s of quiet it asks `/healthz`, and gives the node up if that
takes 10 s. That holds for `flush` and `drain` too, which had no limit. A node that has failed is passed over until it answers a probe again.
`--retry-for` now counts from a request's first failure, so that a long wait does not use it up.

## Cost

Behind a load balancer a probe may reach another node. A frozen one then costs 75 s, where it cost 30 s before the head.

## Tests

`test_export_ends_though_a_node_pauses_in_the_middle_of_a_trace` and `test_export_keeps_its_pace_beside_a_paused_node` in `faults/test_commands.py`.

# Bug 129: A single node could not be moved

Found by a model tester, who followed the manual.

**How it showed.** A folder belongs to its address, so the manual says to add a node and drain the old one. That drain got a 400: "too few working nodes".

**Cause.** Without `--replicas`, a drain must leave three nodes, so that none lowers what a cluster can bear.

**Fix.** A cluster of exactly two members may drain one, unless the other is a gateway (`members/draining.rs`). No drain leads to two members, so three still can't shrink.

**Cost.** A pair has two copies, and the node that remains has one.

**Tests.** `scenarios::losses::folders::a_single_node_is_moved_by_adding_another_and_draining_it`, which failed before the fix, and `test_a_single_node_is_moved` in `faults/test_manual.py`, which runs the manual's block.

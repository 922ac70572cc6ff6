# Bug 167: A pause or a drain handed the cluster to a copy of the bucket

Found by a model tester.

## How it showed

Two of three nodes were restarted on a copy, and stood aside. After a pause of the third they were ready and sealed there, so each bucket lacked flushed segments.
A single node could also be drained onto a new one that had a copy.

## Cause

The fix of [bug 125](bug-125-copy-of-the-bucket.md) forgot each verdict, so 2 s of silence made the two a majority. `drain` counted a node that had no verdict yet.

## Fix

A node that one which has passed has outweighed stays aside until such a node sees its token. A drain waits up to 4 s for a node that stays to have passed, and otherwise gets a 503. It looks again before the node leaves.
At first it did so only in a cluster of two, and a node could still be drained onto several new ones that had a copy.

A restart forgets the verdict. So if most voters start on a copy while the running nodes are silent, they still decide, as after a power cut.

## Test

`a_silence_of_the_node_that_kept_running_does_not_move_the_cluster_to_a_copy` and `a_single_node_is_not_drained_onto_a_copy` in the simulation.

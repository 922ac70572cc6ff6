# Bug 116: Five ready nodes kept a span in three copies

Found by a model tester.

## How it showed

The bucket was down. One of four nodes was being drained, a spare was started, and a restart ended the drain, which made five. All were ready while a span had three copies.

## Cause

A starting node did not wait for extents that it holds itself (`members/protection.rs`), since some other node has raised the number of replicas and waits for them. Here none had.

## Fix

A holder leaves the wait to others only if it finds a node that is no holder, and is waiting for the same number of copies. Letting every holder wait was tried first, and kept an old node
that restarted amid growth unready for as long as seals failed. Going by whether the node had seen the rule rise failed at its second restart.

After [bug 19](bug-19-old-disks-believed.md) the tester's script passed, since no voter is added while the bucket is down, and the bug was wrongly taken off the list.
The next tester refused only the uploads of segments. It showed again, and two lost disks then lost a span.

## Test

`five_ready_nodes_keep_no_span_in_three_copies` in `faults/test_starts.py`, and `a_restart_that_ends_a_drain_and_makes_five_waits_for_short_extents` in the simulation.

# Bug 116: Five ready nodes kept a span in three copies

Found by a model tester (shapes).

## How it showed

The bucket was down. One of four nodes was being drained, a spare was started, and a restart ended the drain, which made five. All were ready while a span had three copies.

## Cause

A starting node does not wait for extents that it holds itself (`members/protection.rs`), since some other node has raised the number of replicas and waits for them. Here none had.

## Fix

None yet. After [bug 19](bug-19-old-disks-believed.md) the tester's script passed, since no voter is added while the bucket is down, and the bug was wrongly taken off the list.
The next tester refused only the uploads of segments. It showed again, and two lost disks then lost a span.

## Test

`five_ready_nodes_keep_no_span_in_three_copies` in `faults/test_starts.py`, which is expected to fail.

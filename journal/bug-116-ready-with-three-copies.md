# Bug 116: Five ready nodes kept a span in three copies

Found by a model tester (shapes).

## How it showed

The bucket was down. One of four nodes was being drained, a spare was started, and a restart ended the drain, which made five. All were ready while a span had three copies.

## Cause

A starting node does not wait for extents that it holds itself (`members/protection.rs`), since some other node has raised the number of replicas and waits for them. Here none had.

## Fix

None of its own. Since [bug 19](bug-19-old-disks-believed.md) no voter is added while the bucket is down, so the restarted node waits for that, and the case no longer shows.
The cause is still there. An outage that spares small records and stops only seals might show it, and has not been tried.

## Test

`five_ready_nodes_keep_no_span_in_three_copies` in `faults/test_starts.py`. The tester's script failed on the build before that fix.

# Bug 171: Two slow downloads of giant spans got other teams' reads refused

The fix of bug 84 left it, and a model developer repeated it on real processes.

## How it showed

Two teams each read a span of 63 MiB at 1 MB/s from a node of 1 GiB. A third team's span of 20 MiB got a 429 at every try.

## Cause

A chunk holds twice its size until its client has taken the last byte, and a span is never split among chunks. The two held 252 of the 260 MiB for downloads.

## Fix

Once a client has been waited for a second, the rest of a giant chunk is encoded into a temporary file, and sent from there (`tidewrack/src/api/traces.rs`). The chunk then keeps a sixteenth of its memory.
So the share still bounds those files, and one team can't take them all. A disk without room leaves the chunk in memory, as before.

Fetching the span again for each stretch of the reply would need no disk, but would read 64 MB from the store each time.

## Cost

A slow client's giant span is written to disk once, in [room of its own](bug-211-downloads-take-the-counts-disk.md) and [encrypted](bug-212-deleted-text-in-a-downloads-file.md). About 17 slow downloads of the largest span leave no room for another, where two did.

## Test

`teams_that_slowly_read_giant_spans_get_no_read_of_another_refused` in `faults/test_large_inputs.py`.

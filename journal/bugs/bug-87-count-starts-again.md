# Bug 87: A long count started again after any deletion

Admitted by the records. [The other half](bug-87-deletion-breaks-downloads.md) was about downloads.

## How it showed

While a pattern read 24 MB, a trace of one span was deleted and the log was sealed. The count took twice the CPU. Under steady deletions it might never finish.

## Cause

The old instant is no longer stored once a seal has dropped the deleted rows, so the search has to move to a new one ([bug 3](bug-03-count-of-no-instant.md)). It kept nothing of its work.

## Fix

A searcher keeps each segment's result for a request that has been served for over a second (`read/recall.rs`). It gives that again if the search, the segment's record and its marks
are the same, if neither the new sequence number nor the new cutoff falls inside the segment, and if the segment has no span of a trace that only one of the snapshots hides.
The traces that stand for a `TRACE(...)` are treated like the deletions. At first they were part of the key, and one trace more or less then spoiled every result.

Three causes of starting again are gone or rarer:

- A step keeps the old cutoff while the spans that have expired since are still stored.
- A page whose hits have moved is found again alone, and its count goes on.
- A scan takes its newest windows first, since those are the ones that move.

Keeping the old data instead would have delayed erasure by a minute.

## What is done again

Tails, segments that have changed, and those that were under way. So are the windows of a count with too many keys for memory, which are cut anew, and results beyond the room of 30 MiB at 1 GiB.

## Cost

That room, for up to a minute after a long search, and encoding each result once.

## Test

`a_long_count_does_not_start_again_for_a_deletion` and `a_count_that_starts_again_has_every_change_or_none` in `faults/test_long_searches.py`. The kept cutoff has only a unit test, in `read/snapshot.rs`.

When a result may be recalled, and which traces put it in doubt, is tested without any race in `read/recall.rs`.

# Bug 87: Deleting any trace broke the download of others

Found by a model tester.

## How it showed

During the download of a trace of 134 MB, an id that never existed was deleted and the log was sealed. The connection broke.

## Cause

After a move, the reader compared the team's count of deletions.

## Fix

It looks for the last span that it delivered ([bug 5](bug-05-outline-with-a-hole.md)).

The other half was that [a long count started again](bug-87-count-starts-again.md).

## Cost

One more lookup after such a move.

## Test

`scenarios::snapshots::a_trace_that_moves_while_it_is_read_breaks_off_only_for_its_own_deletion` in the simulation.

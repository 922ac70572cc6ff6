# Bug 3: A long search answered with a state that never existed

Found by a model tester.

## How it showed

While a count of 15 s ran, a client saved trace B, deleted trace A and flushed. The count was 0, though one of the two existed at every instant.

## Cause

When its data had moved, a search started again with its old sequence number and the new view's deletions and cutoff. Deletions have no sequence number, so the two can't be joined.

## Fix

`Snapshot::start_again`: a read without a cursor that has given out nothing moves to the newer view's sequence number too, if that view hides more. Searches, `/v1/fields` and trace reads share it.

Keeping the old deletions instead was ruled out: a seal drops the deleted rows, so the old instant is no longer stored.

## Cost

None.

## Test

`scenarios::snapshots::a_search_that_starts_again_does_not_join_its_old_snapshot_to_new_deletions` in the simulation.

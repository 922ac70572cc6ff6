# Bug 67: Deleted text stayed for good in a segment that took too much memory to rewrite

Found by a model tester.

## How it showed

Nodes of 1 GiB acknowledged a span whose name was 63 MiB of words, and every rewrite after its deletion failed. So did that of an ordinary
segment which nodes of 4 GiB had merged. `deletions_pending` never fell again, and traces that were deleted later stayed in the bucket too.

## Cause

- A rewrite was a merge of one segment. It claimed memory for grams and for a sharp filter, and one step may have two fifths of the limit.
- Each failed try was charged to the team's allowance, so other segments got no turn.
- Deletions ended only in order. A damaged segment held up later ones in the same way.

## Fix

- A lone segment that does not fit is tried in two more ways (`worker/job.rs`). A lean merge has no grams, and a filter as coarse as its memory
  requires. Failing that, the spans are indexed anew into small segments, as after an upgrade. A lost filter that does not fit is made in these ways too.
- Only a segment's first try is charged. Later ones back off, up to five minutes (`upkeep/purge/stuck.rs`).
- A segment that is damaged or has failed keeps back only the deletions that its directory says it may hold. `Purged` names those as exceptions.
  What it says of the rest stays true in every later state, so a late or second copy does no harm.

The first version still held up a later deletion. A step that borrowed memory took all of upkeep's share first, so the node could neither bury nor seal until the long
merge was done. Such a step now leaves sealing's part (`engine/src/memory.rs`), unless it needs nearly all that a step can have, as a giant span does for some seconds.

## Cost

Searches of a segment that a lean merge wrote read more, until a larger node rewrites it for another reason. `Purged` gains a field in format 4.

## Tests

In `faults/test_erasure.py`, `a_span_with_a_giant_name_is_erased` and `nodes_erase_from_a_segment_that_larger_nodes_merged`. Both passed if the text was gone
while the deletion stayed pending, and now require both. In the simulation, the two `…_keeps_only_its_own_deletions_pending`.
The index's `exact` and `limits` tests check a lean merge's answers and memory, and the engine has `a_rewrite_that_borrows_leaves_seals_their_memory`.

# Bug 201: A damaged leaf of deleted ids was not reported

Found by a model tester. It was rebuilt in the simulation only, since real nodes archive nothing before millions of deletions.

## How it showed

A [leaf](bug-88-deleted-ids.md) was corrupt or missing. The team's writes got 503s and its archive jobs failed again and again, while the status and the metrics showed no damage. A flush passed over a corrupt one.

## Cause

The check that confirms damage looked an object up among segments and directories, so it took a leaf for one that nobody needs.

## Fix

A leaf is confirmed and marked as a segment is (`upkeep/damage.rs`). Jobs leave the ids of its range in the ledger, and archive the others (`ledger/archive.rs`).
The leader reads a damaged leaf every 10 s. Once it is whole, a job clears the mark. A backup and a restore already named it.

Writes that need it are still refused. Taking them would bring deleted traces back, which only an operator may choose, with `restore --without-damaged`.

## Cost

Format 4 has a flag in each leaf.

## Tests

`a_damaged_leaf_is_reported_and_holds_up_only_its_range_until_it_is_put_back` and `a_restore_gives_up_the_ids_of_a_damaged_leaf_when_told` in the simulation. The second passed before the fix, as did the new unit tests of the
threshold (`ledger/room.rs`) and of a full ledger's 429 (`node/admin.rs`).

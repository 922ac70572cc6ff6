# Bug 675: `restore` gives up the inputs of a missing merge

**Found by** a model tester, on real processes. The fix of [bug 304](bug-304-deleting-a-lagging-replicas-only-copies.md) left it, and 0.3.0 deletes those inputs at once.

**How it shows.** A replica of the bucket has the checkpoint from after a merge, and the merge's inputs, but not its output. `restore` refuses. With `--without-damaged` none of 100 flushed spans was back, and the restored cluster deleted the inputs.

**Cause.** Only the ledger's log knows what the inputs stand in for. No checkpoint has their records.

**Open.** It was found in the last hour before the release, and no fix was built. A checkpoint would have to keep the inputs' records and the marks that the merge applied until its output has been seen, and `restore` would have to undo that swap, with the deletions and burials since.
The manual advised that restore, and now says what it gives up.

**Test.** `a_restore_takes_a_merges_inputs_…` in the simulation's `restores/copies/replicas.rs`, which is expected to fail.

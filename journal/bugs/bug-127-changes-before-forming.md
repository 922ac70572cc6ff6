# Bug 127: A restored cluster acknowledged changes that an undo took back

Found by a model tester, on real processes.

**How it showed.** While a restored cluster could not write its last deed, it acknowledged deletions and revocations. `restore --undo` then succeeded, and the traces and keys were back.

**Cause.** The groups work before the bucket records that they exist, and only the creation of a team waited for that. Spans waited too, for the repair that follows every restore.

**Fix.** Every change to a team, its keys or its traces gets a 503 until the node knows that its cluster has formed (`Parts::has_formed`). From then on there is no undo.

**Test.** `scenarios::restores::records::a_restored_cluster_acknowledges_no_change_that_an_undo_could_take_back`, which failed before the fix.

# Bug 443: `accept-loss` dropped a held version that had lost to a lost one

A model tester found it. A span's running version was acknowledged after its finished one, in another extent. All holders of the finished one were lost. Afterwards the span was in no search and no list.

**Cause.** A copy that loses at its commit is void, or has a mark that names only itself. Nothing says what it lost to, so the repair could not bring it back, and a seal dropped it.

**Fix.** When a team gives up batches, `accept-loss` copies all its unsealed losers to the lost and found as unproven (`found/losers.rs`). Those whose winners remain lose again in the replay.
A seal of an extent with losers fails, and is tried again, while no holder of another extent answers (`worker/winners.rs`). No record or command changed, so it works before the raise.
A mark that names the winner was considered and not tried: segments and the check for duplicates both take the copy that was saved last for the one that stands.

**Cost.** Such a seal asks the holders of the team's other extents. While those are all down, its extent stays unsealed, with the holders that it has left, and the tries count as failed jobs.
An exact resend of a version that was replaced since may be listed as a conflict.

**What is left.** Only a team's 16 oldest extents wait. A loser that was sealed away before its winner was lost, or by a node of 0.3.0, is gone.

**Test.** `test_a_version_that_lost_to_a_lost_one_stands` in `faults/test_left_behind.py`. Both of its cases fail on 0.3.0.

# Bug 535: In an outage of the bucket, a repeated rotation gets a 404, and a restore brings the key back (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. `node/admin.rs` gives that 404, and the one for a deleted team, without waiting for the bucket. The fix of bug 379 missed both.

**Open.** No fix has been tried.

**Test.** `faults/scripts/repeated_rotation_gets_a_404_that_a_restore_undoes.py`, which is expected to fail, and says how it shows.

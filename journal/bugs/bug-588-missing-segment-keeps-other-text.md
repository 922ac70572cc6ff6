# Bug 588: A missing segment kept another's deleted text in the bucket

**Found by** a model tester, on real processes.

**How it showed.** One segment was missing, and an older one was rewritten for a deletion. The leader changed before the old object was deleted. It stayed for good, and so did the deletion.

**Cause.** An object [stays while one that may have replaced it is missing](bug-304-deleting-a-lagging-replicas-only-copies.md). A leader guessed those from when it had first seen each, so a new one suspected all later objects.

**Fix** (`ledger/successions.rs`). The ledger remembers what has replaced each object: for five minutes, and the last 256 swaps for longer. Only those successors are looked for.

**Turned down.** The number of the replacing job, or the time of each listing, would still blame a seal that came just afterwards. Lineage in each segment's record would outlast everything, but grows with every merge, or is inexact.

**Cost.** Format 6, and about 200 bytes of the ledger for each such swap.

**Left.** The guess remains before format 6, and for garbage that the ledger does not remember, such as a failed job's. A sweep can't tell that from an object whose swap has been forgotten, and deleting one of those could lose the last copy of its spans.

**Tests.** `a_missing_segment_keeps_no_object_…` in the simulation's `deletions/erasure.rs`. `…_no_upload_of_a_failed_job` is expected to fail.

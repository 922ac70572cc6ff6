# Bug 385: One unreadable object or failing merge stopped other erasure

**Found by** a model tester.

**How it showed.** On a store that breaks off the reads of a decayed object, later deletions never left sound segments. A merge with such an input kept expired text in its other inputs.

**Cause.** The purge passed over only a 404 or a wrong checksum. At any other error it repeated the step for ever, and each try held its team's turn for 30 s. The planner had no memory of failures, so the failing merge always had its inputs.

**Fix.** A turn waits 3 s for a read, and then leaves it running (`upkeep/purge/reads.rs`). Its segment counts as stuck, and a directory's segments are asked themselves until it answers again. A late success marks the object as slow, and it is then waited for. A failed merge's inputs are merged with no others for 4 s, doubling up to 2 minutes, and are rewritten alone meanwhile (`upkeep/planner/failures.rs`). A successor that the store does not tell of keeps only what it may have replaced. `erasure_refused` names a failing segment.

Rewriting every segment whose read fails was rejected: an outage would have had a whole team rewritten.

**What is left.** A damaged object of the lost and found still keeps its team's deletions pending, since nothing else tells its traces. A new leader knows no earlier failures.

**Cost.** A failed merge starts again at least 4 s later. A read of over 3 s is made twice.

**Test.** In the simulation, `an_object_that_cannot_be_read_delays_no_deletion_of_other_objects` and `a_merge_that_keeps_failing_keeps_no_expired_span_in_its_sound_inputs`. Both failed before.

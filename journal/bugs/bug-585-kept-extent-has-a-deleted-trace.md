# Bug 585: A kept extent gave out a deleted trace

**Found by** a model tester, on real processes.

**How it showed.** One segment of a seal went missing, so holders [kept its extent](bug-489-seal-that-a-replica-lacks.md). A trace of another segment was deleted. `deletions_pending` returned to 0, and `export --unsealed` had the trace again.

**Cause.** A seal remembers only the deletions from before it. Later ones hide its spans while they are pending, and until bug 489 none could end before the extent had gone.

**Fix.** A deletion stays pending while holders keep a sealed extent that was opened before it (`upkeep/collector.rs`). That is also the truth about the journals.

**Turned down.** Adding later deletions to the seal would hide the trace, but report text as erased that the journals still have.

**Cost.** While a fresh seal's segment is missing, all later deletions of its team stay pending, and not only those of its traces. The segment's directory can't narrow that, since the extent also has spans that never stood, and those of the seal's other segments.

**Test.** `faults/scripts/kept_extent_gives_out_a_deleted_trace.py`, which fails without the fix. `a_missing_segment_of_a_fresh_seal_…` in the simulation's `deletions/erasure.rs` shows the cost, and is expected to fail.

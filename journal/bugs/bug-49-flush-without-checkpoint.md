# Bug 49: `flush` succeeded though a checkpoint was lost

**Found by** a model tester, who tested changes of membership and repairs.

**How it showed.** A quiet group's checkpoint was deleted or corrupted. `flush` succeeded, and a restore lacked half of the teams.

**Cause.** The leader remembered that it had stored the checkpoint, and never looked again. Nor did `flush` look for the segments, and its
knowledge of who had the bucket could be 2 s old.

**Fix.** For a flush, and once a minute anyway, the leader reads its checkpoint back, stores it again if need be, deletes older ones, and
then reads the deed (`upkeep/checkpoints.rs`). One that another writer stored under the same number must list the same segments. The flush
then lists the bucket, and fails with their names if segments are missing, or are known to be corrupt and still are (`node/flush.rs`).

**Set aside.** Reading every segment through, which would make a flush as slow as a restore. So corruption that no read has met yet goes
unnoticed; `restore` without `--yes` finds that.

**Cost.** A flush lists the bucket, at one request for each 1,000 objects, and reads each quiet group's checkpoint. It fails for as long as
a segment is lost, though it still seals and checkpoints everything.

**Tests.** `a_lost_or_corrupt_checkpoint_is_stored_again_by_a_flush_or_in_time`, `a_flush_fails_while_a_segment_is_missing` and
`no_flush_succeeds_that_a_restore_has_missed` in the simulation's `restores/records.rs`.

**Afterwards** a model tester found that 100 flushes at once took 19 s, since each looked at the bucket in turn. Those that wait together now share a look
(`flushes_at_once_do_not_each_wait_for_the_others`).

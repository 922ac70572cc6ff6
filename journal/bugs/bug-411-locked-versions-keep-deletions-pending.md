# Bug 411: Locked versions kept other deletions pending

**Found by** the model that wrote the erasure of versions.

**How it showed.** Under Object Lock a team that keeps merging always has a locked version, so its deletions never ended.

**Cause.** The deleter knew only that a team was behind, and not with what.

**Fix.** A job drops every trace that was deleted before it began. So a clearance names the first job after its deletions, and waits only for the garbage of earlier jobs. Under a default retention a deletion now ends that long after it was made, at the latest.

**What is left.** A locked version from before a deletion still keeps it pending, as the script `locked_version_keeps_other_deletions_pending` shows. It may hold a replaced or expired span of that trace. A new leader takes its own first look for the time of earlier deletions.

**Failed attempt.** A deletion passed over the garbage of jobs that had begun before the segments with its trace got their first span. That was built, and ended the deletion in this bug's case.
But it also ended that of a trace whose running version was in the locked object, and whose finished one was in a later seal. The segments that are left look the same in both cases, so it was taken out.

**Not built.** Only the locked version itself tells the two apart. Reading it needs a new permission, and a record for each locked version for as long as its lock lasts: a segment can't be opened without one, nor told from a directory.

**Cost.** A refusal is forgotten 20 s later than before, in case listings lag.

**Test.** `test_bug411_locks_on_later_versions_keep_no_deletion_pending`, and in the simulation `an_object_that_cannot_be_deleted_is_named_and_keeps_no_earlier_deletion_pending`.
The two `a_locked_segment_…` beside it are the attempt's two cases, and the first is expected to fail.

# Bug 411: Locked versions kept other deletions pending

**Found by** the model that wrote the erasure of versions.

**How it showed.** Under Object Lock a team that keeps merging always has a locked version, so its deletions never ended.

**Cause.** The deleter knew only that a team was behind, and not with what.

**Fix.** A job drops every trace that was deleted before it began. So a clearance names the first job after its deletions, and waits only for the garbage of earlier jobs. Under a default retention a deletion now ends that long after it was made, at the latest.

**What is left.** A locked version from before a deletion still keeps it pending, as the script `locked_version_keeps_other_deletions_pending` shows. It may hold a replaced or expired span of that trace. Telling would take the segment's record, which the ledger has dropped, and the permission to read versions. A new leader takes its own first look for the time of earlier deletions.

**Cost.** A refusal is forgotten 20 s later than before, in case listings lag.

**Test.** `test_bug411_locks_on_later_versions_keep_no_deletion_pending`, and in the simulation `an_object_that_cannot_be_deleted_is_named_and_keeps_no_earlier_deletion_pending`.

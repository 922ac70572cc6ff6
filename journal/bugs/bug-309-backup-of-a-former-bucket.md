# Bug 309: `backup` of a former bucket claimed to have all that was saved

**Found by** a model tester, on real processes.

**How it showed.** After a move to another bucket, the nightly job still had the old URL. It flushed the cluster, copied the old bucket, and exited with 0. Its restore had 100 of 1,000 spans, and a revoked key worked.

**Cause.** The command compared the cluster's id, which a copy of the bucket has too.

**Fix.** A flush replies with the number of each group's checkpoint. The command lists the source's numbers before the flush and after it, and each of the flush's must lie between (`bucket/backup/source.rs`). Otherwise it stops before it touches the destination.

The tester's sketch had only the lower bound. That passes a copy on which a drill has run, since its numbers are higher. A token that the command writes would prove more, but the command may only read its source.

**What is left.** A clone of the bucket and of the disks that has made exactly as many changes in every group passes. A node of 0.3.0 sends no numbers: the backup is then made, and its report says that the bucket is unproven.

**Cost.** Two listings for each group. The reply to a flush has a new member.

**Test.** `a_copy_of_the_flushed_bucket_is_refused_as_the_source` in `faults/test_backup_runs.py`, with a copy that is behind and one that is ahead. Both fail on 0.3.0.

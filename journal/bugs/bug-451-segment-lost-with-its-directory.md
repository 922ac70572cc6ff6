# Bug 451: A segment that is lost with its directory keeps all deletions pending

**Found by** a model tester, by reading.

**How it showed.** With both objects missing, a trace that was never in them stayed pending, though its text was erased.

**Cause.** Only those two objects tell which traces the segment has. Whether or not it had a span of some trace, the ledger and the bucket can be the same.

**Failed attempt.** A damaged segment without a directory kept no deletion pending. That was built, and ended this deletion. But it also ended that of a trace which the segment had, and searches found that trace again once the segment was put back.

**Why nothing else can work.** The segment could be kept from searches until it is checked against all deleted ids. Its text would still be in the bucket with no deletion pending, once a replica catches up or if the object was only corrupt.
So a deletion may end only if something says that the segment lacks its trace. A further filter in the bucket is lost in the same ways as the directory. One in the ledger takes a byte or more for each stored trace, which only small teams would fit.

**What is left.** All of it. Other text is erased on time. The deletions end once the segment is put back, expires, or is given up with `restore --without-damaged`.

**Cost.** None.

**Tests.** The script `lost_segment_and_directory_keep_all_deletions_pending`, and `a_segment_that_is_lost_with_its_directory_…` in the simulation's `deletions/erasure.rs`, are expected to fail. The test after that one failed with the attempt.

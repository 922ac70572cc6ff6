# Bug 451: A segment that is lost with its directory keeps all deletions pending

**Found by** a model tester, by reading.

**How it showed.** With both objects missing, a trace that was never in them stayed pending, though its text was erased.

**Cause.** Only those two objects tell which traces the segment has. Whether or not it had a span of some trace, the ledger and the bucket can be the same.

**Fix.** None. The pending deletions are what hides and erases a trace once the segment is put back, so ending them would bring deleted traces back. A fix needs a new state in the ledger: a segment that answers no search until it has been checked against all deleted ids. That was not built.

**What is left.** All of it. Other text is erased on time. The deletions end once the segment is put back, expires, or is given up with `restore --without-damaged`.

**Cost.** None.

**Test.** The script `lost_segment_and_directory_keep_all_deletions_pending`, which is expected to fail.

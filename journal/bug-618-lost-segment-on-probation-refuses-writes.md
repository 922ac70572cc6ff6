# Bug 618: A lost segment that expired in a stop refuses some writes, and backups

**Found by** a model tester, on real processes.

**How it showed.** A request with one span of that segment's times got a 503, and `backup` needed `--without-damaged`. Release 0.3.0 dropped the segment at the start.

**Cause.** Since [bug 591](bug-591-wrong-date-erases-a-mended-segment.md) such a segment stays for its probation, and the check for resends probes keys that the commit will reject anyway.

**Fix.** None yet. That fix stays, since its bug lost spans, and these requests failed before the stop too.

**To try.** A writer could skip the keys below the cutoff. Its part must then name that cutoff, so that the commit is refused as stale if it has gone back.

**Test.** `faults/scripts/lost_segment_that_expired_in_a_stop_refuses_writes.py`, which is expected to fail.

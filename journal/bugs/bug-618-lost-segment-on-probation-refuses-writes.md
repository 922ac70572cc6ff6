# Bug 618: A lost segment that expired in a stop refused some writes, and backups

**Found by** a model tester, on real processes.

**How it showed.** A request with one span of that segment's times got a 503, and `backup` needed `--without-damaged`. Release 0.3.0 dropped the segment at the start.

**Cause.** Since [bug 591](bug-591-wrong-date-erases-a-mended-segment.md) such a segment stays for its probation, and the check for resends probes keys that the commit will reject anyway.

**Fix** (`duplicates/mod.rs`). If that check meets a missing or corrupt object, it is made again without the keys below the team's newest cutoff. The part names that cutoff, and its commit is stale if the cutoff has gone back.
A flush, a backup and a restore no longer count a wholly expired segment as a loss, [with two exceptions](bug-622-backup-under-a-wrong-date.md). They still copy it and list it, so it can be put back if the date was wrong.

**Turned down.** Dropping such a segment once it has failed anew, as for annotations, would lose spans under a wrong date.

**Cost.** One field of format 6, and a failed read and a barrier for each such request.

**What is left.** If the retention is made longer meanwhile, a span of those times is no longer rejected. It needs the segment, to mark a copy that a corrected date would bring back. So it gets a 503 until the probation ends.

**Tests.** `a_lost_or_corrupt_segment_of_spans_…` in the simulation's `retention/probation.rs`, `a_part_is_stale_once_…` in `ledger/tests.rs`, and `faults/scripts/lost_segment_that_expired_in_a_stop_refuses_writes.py`.
What is left shows in `retention/open.rs`.

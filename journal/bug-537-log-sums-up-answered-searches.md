# Bug 537: A stream of long queries makes the request log sum up answered searches (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. Probably the redaction of bug 380 makes the one writer fall behind. It was seen on a debug build.

**Open.** No fix has been tried.

**Test.** `faults/scripts/log_sums_up_answered_searches.py`, which is expected to fail, and says how it shows.

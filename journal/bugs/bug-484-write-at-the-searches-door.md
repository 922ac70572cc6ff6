# Bug 484: a write that named its team was refused at the searches' door

A model tester found it. Beside a crowd of top-20s, 66 of 70 writes to `/v1/traces?team=OWN` got a 503. No release had the bug.

**Cause.** The fix of bug 384 checked the name as a search does, behind the searches' door.

**Fix.** Spans, log records, annotations and deletions have it checked behind the writes' door.

**Cost.** Such a write passes that door once more, and still reads the team's view for the name.

**Test.** `test_a_crowd_of_searches_gets_no_write_refused_that_names_its_team` in `faults/test_bursts.py`.

# Bug 524: In a rolling upgrade, a follower got the whole request log again and again

**Found by** a model tester, who tried to break the fixes of keys across teams.

**How it showed.** A key for `"*"` followed through nodes of both releases. Each time that it went from a new node to one of 0.3.0, it got all of the log's team.

**Cause.** The fix of bug 383 left that team out of the snapshot, and 0.3.0 takes a team that a snapshot lacks for a later one.

**Fix** (`views/across.rs`). Until the format is raised, the snapshot has that team's sequence number too.

**Cost.** Until then, one more ledger query for such a search.

**Test.** `faults/scripts/follower_repeats_the_request_log_in_an_upgrade.py`, which fails without the fix.

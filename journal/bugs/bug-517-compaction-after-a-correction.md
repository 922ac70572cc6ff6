# Bug 517: `compactions_pending` stayed above 0 after a date was put right

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** The retention was lifted under the wrong date, and the team was idle. A compaction never began.

**Cause.** The planner skips a team whose state is one in which nothing was due, and a correction was no part of that state.

**Fix** (`upkeep/planner.rs`). It is now.

**Cost.** None.

**Test.** `faults/scripts/compact_hangs_after_a_wrong_date_is_put_right.py`.

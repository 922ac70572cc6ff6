# Bug 536: The request log redacts teams' names that look like secrets (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. The fix of bug 380 also cleans names that the ledger has confirmed (`api/log/spans.rs`).

**Open.** No fix has been tried.

**Test.** `faults/scripts/log_redacts_the_names_of_teams.py`, which is expected to fail, and says how it shows.

# Bug 539: A limited team's only download can take a minute longer (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. Since the fix of bug 390, a stream is spared only if its minute had room, which its own first part can fill (`node/limits/tokens.rs`).

**Open.** No fix has been tried.

**Test.** `faults/scripts/lone_download_of_a_limited_team_is_slowed.py`, which is expected to fail, and says how it shows.

# Bug 371: Waiting searches across teams passed the memory limit

**Found by** two model testers, on real processes.

**How it showed.** With 4,000 teams, 3,000 searches that waited took a node of 1 GiB to 1.4, and all its cores, while nothing was saved.

**Cause.** Each fetched the names of all teams five times a second, and kept them while it slept.

**Fix** (`read/changes/across.rs`). One loop on each node asks the ledger for all of them, and tells them which teams have changed. Searches of one team share their call to a voter too.
What each keeps for its teams is now [counted](bug-431-waiting-calls-keep-their-requests.md).

**Cost.** The first look comes with the next round, up to 200 ms later. Rounds that are slow are up to 1 s apart.

**Tests.** `searches_that_wait_across_teams_share_their_queries_…` in the simulation's `teams.rs`.

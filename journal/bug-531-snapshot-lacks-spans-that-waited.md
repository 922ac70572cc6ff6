# Bug 531: a snapshot lacked the spans that had waited for a segment

**Found by** a model tester, on real processes.

**How it showed.** A search of other times gave a `snapshot` while spans were `unchecked`. After their replay, a search `at` it got a 200 without them.

**Cause.** Only the current view was asked whether spans are awaited, and the replayed copies have later sequence numbers.

**Fix** (`ledger/replay.rs`). A replay raises the team's horizon, so earlier snapshots get a 410. `after` goes on working. A bit in the token was rejected, since its form must not change.

**Cost.** A new command in format 6. The team's cursors expire at such a replay.

**Left.** It still shows until the format is raised, and if an operator imports the spans before the leader replays them.

**Test.** `a_snapshot_from_before_the_replay_…` in the simulation's `losses/listed.rs`.

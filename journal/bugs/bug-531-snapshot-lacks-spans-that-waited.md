# Bug 531: a snapshot lacked the spans that had waited for a segment

**Found by** a model tester, on real processes.

**How it showed.** A search of other times gave a `snapshot` while spans were `unchecked`. After their replay, a search `at` it got a 200 without them.

**Cause.** Only the current view was asked whether spans are awaited, and the replayed copies have later sequence numbers.

**Fix** (`ledger/replay.rs`). A replay raises the team's horizon, so earlier snapshots get a 410. `after` goes on working. A bit in the token was rejected, since its form must not change.

**Cost.** A new command in format 6. The team's cursors expire at such a replay.

**Left.** It still shows until the format is raised, since commands must apply as in 0.3.0. There only time and a new epoch raise the horizon, and a node's own memory of the replay would not bind the others, so nothing was built. At first it also did if an operator imported the spans before the leader replayed them. Such an import now raises the horizon too.

**Test.** `a_snapshot_from_before_the_…` in the simulation's `losses/listed.rs`.

**What is left** shows in `faults/scripts/snapshot_in_format_5_lacks_unchecked_spans.py`, which is expected to fail.

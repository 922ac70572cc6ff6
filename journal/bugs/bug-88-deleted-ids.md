# Bug 88: lasting 503s once deleted ids fill a ledger group

**Found by** a model tester, in the project's own records.

**How it showed.** On one node of 1 GiB, 100 teams deleted about 10,000 new trace ids a second. After 3.4 million, in the sixth minute, deletions began to get 503s:
105,209 of the next 443,000. A team that had deleted only one id still could, and so could one of the hundred.

**Cause.** The ledger kept every deleted id in memory for good. Once a group's room was full, each team with an equal share was refused (`ledger/room.rs`), and the retry hint couldn't help.

**Fix.** Shortly before that, a job moves a batch of the team's ids to *leaves* in the bucket (`ledger/archive.rs`). Each has one range of up to 65,536 ids, so a trace is looked up in one page of one object.
A writer does that beside its search for sealed copies, in the same view, and its part names the traces that it found.

The danger is a writer with an older view, once the ledger has forgotten the batch. So the job's swap takes a sequence number, and the ledger forgets only when its floor has reached that. It already
refuses parts that were checked below the floor, and staged requests already hold the floor back. Leaves are objects of the view, so checkpoints, sweeps, backups and restores cover them.

| Dropped on paper | Why |
|---|---|
| A filter in memory | It grows too, and a false positive loses a span |
| Refusing every part that had not seen the newest leaves | A large staged request could starve |
| Sorted runs in tiers | Every write would look in each run, and the largest merge has no bound |

**Cost.** Only for a team that has archived: a write reads up to 8 KiB for each of its traces, from the caches or the bucket, and gets a 503 if it can't. A team moves one batch for each seal, so deletions that are faster
still get a 429. The ledger keeps about 200 bytes for each leaf. Format 4 has the leaves, and a field in each part. Nothing was timed.

A damaged leaf was [not reported](bug-201-damaged-leaf.md).

**Tests.** `a_team_can_go_on_deleting_traces` with a small room, the test in `base/leaves.rs`, and `deletions/archive.rs` in the simulation. `random_seeds_keep_every_promise_while_deleted_ids_are_archived` is the random simulation with every id archived at once. An id is archived only once its deletion is done, so that may be after a run's faults, and before its restore or loss.
The real room was not filled again on real processes.

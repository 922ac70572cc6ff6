# Bug 102: with every voter lost, `accept-loss` dropped spans that all their holders had

**Found by** a model tester, on real processes.

**How it showed.** Three ledger nodes were lost 12 s after the last write. All 80 unsealed spans were gone though their three holders were intact, and it said "Gave up 0".

**Cause.** A commit of spans asked for no checkpoint, so a quiet group's checkpoint never listed it. The report counted only what the checkpoint listed.

**First fix, in part.** A leader asks for a checkpoint within a second of a commit (`Command::Count`), so the bucket lists it about 6 s later. That left the last seconds: a journal has their bytes,
but not whether they were committed, or in which order.

**Fix** (`ledger/strays.rs`, `write/salvage.rs`). The command that a group goes on with lists the batches that remaining nodes hold and that may have been committed later: the *strays*.
It must be that very command, since holders drop what the new epoch does not list. The group's leader then sends each through a writer again, and one command commits it and strikes it off, so a late or doubled one does nothing.
The same holds for a survivor whose log is behind. Searches wait until it is done, and writes don't.

| Question | Answer |
|---|---|
| Does a stray undo a later version? | The later end stands, as ever. Of equal ends, a stray wins only over a copy that is known to be older. Strays go newest first, so they yield to each other and to clients in the same way |
| Does a deleted trace come back? | Not if the log or checkpoint has the deletion. Otherwise nobody knows of it, and the report says to delete it again |
| Its team was created in those seconds? | It goes on without keys, under a name that the report gives |

**What nobody can know.** Whether a stray was acknowledged. Bugs [149](bug-149-timed-out-version-after-a-loss.md) and [161](bug-161-refused-writes-after-a-loss.md) have what is known of it.

**Not done.** Committing the batches where they lie saves the copying, but the repair after a loss must seal those extents first. At first the saving began before the roster had dropped the lost nodes, and its failed extents got a client's write refused. Holding writes back makes the order simpler, but a damaged segment could then stop a team for good.

**Cost.** A group that takes any spans writes a checkpoint every 5 s, and one small record a second. After a loss, a team's searches wait for about one write for each stray. Three commands and a field in format 4.

**Tests.** The simulation's `losses/strays.rs`, and `spans_that_every_holder_has_survive_the_loss_of_the_ledger_nodes` in `faults/test_accept_loss.py`, which no longer waits for checkpoints.

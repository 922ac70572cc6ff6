# Bug 44: `accept-loss` destroyed flushed spans

**Found by** two model testers, on real processes.

**How it showed.** The survivor had been a cut-off leader, or was a single node with an old disk. Up to 120 of 320 flushed spans were gone afterwards, and the
good checkpoint was deleted.

**Cause.** The checkpoint won only if its count of changes was above the log's. A cut-off leader's uncommitted entries raise that count along another
history. A group with a leader was not shown its checkpoint at all.

**Fix.** The log is replayed before anything changes, and is kept only if it contains the checkpoint (`ledger/lineage.rs`): a state that is known to be committed
has reached it, or an uncommitted one equals it. Otherwise the checkpoint is sent with the last number of the old epoch, so it wins whatever the log has counted.
A log that is behind the bucket no longer gets a leader (bug 19).

**Not done.** A Raft position in each checkpoint, as the tester proposed. Comparing states needs no new format, and works for the checkpoints that exist.

**Wrong guess.** A second run would have judged the first one's uncommitted leap to be another history, and dropped the writes since. So a log of a later
epoch counts as containing the checkpoint.

**Cost.** One more copy and replay of each group during the command.

**Tests.** `losses::rescues::what_a_cut_off_leader_logged_does_not_outweigh_the_checkpoint` and `losses::old_disks::disks_older_than_the_checkpoint_…`, in the simulation.
Both failed before the fix.

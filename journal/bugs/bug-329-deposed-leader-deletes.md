# Bug 329: a deposed leader deleted the segments that `accept-loss` had kept

**Found by** a model tester, on real processes.

**How it showed.** A majority was cut off between a merge and its checkpoint, and got the bucket back as `accept-loss` returned. It deleted the merge's inputs, and the rescued ledger swept the output away. All 600 flushed spans were gone.

**Cause.** Only a later deed or checkpoint stopped a leader, and the command wrote neither.

**Fix.** The command stores a fence for each group that lacks its majority, and then reads the checkpoints again. A leader looks for a fence after it has stored a checkpoint, and before it deletes (`node/rescue/fences.rs`).
The fence comes before the copy to the lost and found, which an old leader would otherwise sweep away too.

The report proposed to let any open epoch stop all leaders. That would stop working groups as well, and a leader that closed such an epoch could not know that nothing was forced.
So the fence names the nodes that answered the command, and is lifted only once all of those show that.
At first it lay among the checkpoints, to save a listing. Then a bucket that refused checkpoints also stopped `accept-loss`.

**Tests.** `a_lost_leader_that_gets_the_bucket_back_deletes_nothing` and `the_fence_of_a_command_that_was_broken_off_goes_once_its_nodes_are_heard`, in the simulation.

**Cost.** One more listing for each checkpoint. If the command is broken off and one of its nodes never returns, the group stores no checkpoint until the command is run again.

**Left.** A lost leader that runs 0.3.0 does not look for the fence.

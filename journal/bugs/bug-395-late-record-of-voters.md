# Bug 395: a late record of voters made the cluster wait for a drained node

**Found by** a model tester, on real processes.

**How it showed.** The bucket answered puts with 504 and carried them out later. Meanwhile a node was added and drained again. After a power cut, most groups waited for that node for good.

**Cause.** A leader announces a newcomer in the bucket before it gives it a vote. If the change was given up, the newcomer stayed in the log as a member without a vote. So the log's last membership was older than the announcement, which a start must then take for a change that may have happened.

**Fix.** A leader removes such members (`members/seats.rs`). That puts a later membership in the log, so the announcement counts for nothing, whenever it lands. A drain and `may-stop` wait for the removal.

Two waits for the bucket held up the removal, which needs none. An announcement is now broken off once the roster wants other voters, and the routine look at the record no longer holds the turn to change them.

**Cost.** One more entry in the log for each change that is given up.

**Left.** A leader of 0.3.0 removes nobody. The next leader does.

**Test.** `a_record_that_announces_a_drained_node_…` in the simulation's `placement/stops.rs`.

# Bug 304: nodes deleted the only copies that a lagging replica had

**Found by** a model tester, on real processes.

**How it showed.** The store failed over to a replica that had three seals, and not their merge. The nodes replaced its checkpoint and deleted the seals. A restore gave 0 of 600 spans.

**Cause.** Garbage and older checkpoints were judged by the ledger alone, as if the bucket could not go back.

**Fix.** Just before it deletes, a leader looks for its checkpoint, and for each object that may have replaced the garbage (`upkeep/successors.rs`). While one is missing, the garbage stays, whether a swap or a sweep named it.
A checkpoint is neither replaced nor deleted while it lists such a stand-in.

The report proposed to notice that a stored checkpoint is gone. That misses a replica that gets the small checkpoint before the large segment.
Storing the new checkpoint beside the old one was dropped too: a restore would have to choose between two sets of spans, while holders had dropped the newer.

**Tests.** `a_replica_that_lacks_a_merge_can_still_be_restored` and `a_merges_inputs_stay_until_its_output_has_followed_its_checkpoint`, in the simulation.

**Cost.** One more listing for each checkpoint, and a few HEAD requests for each merge. While the bucket's newest checkpoint is kept, the whole group stores none: flushes and revocations fail, and journals grow, until the segment is back or the bucket is restored.
A new leader does not know which objects are recent. So a team with a segment that is missing for good may keep garbage from the seconds before that change of leader, and its deletions then stay pending.

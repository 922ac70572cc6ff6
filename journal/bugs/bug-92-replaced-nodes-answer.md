# Bug 92: nodes that missed a `restore` went on acknowledging and answering

**Found by** a model tester, from the journal's own caveats. Another showed it on real processes.

**How it showed.** Three nodes were paused, `restore --yes` took their bucket, and a new cluster took spans. On waking they acknowledged spans that the new cluster
never had, and answered searches without its spans for good. Cut off from the bucket, they acknowledged for as long as that lasted.

**Cause.** A node believed its last look at the bucket, however old. It asked only before a write, and never for a read. A restore asked for running nodes only through the bucket.

**Fix** (`bucket/guard/lease.rs`). A roll call stands for 6 s, so no restore ends within 6 s of a round in which a node found no call and its own deed. That is a lease, and
it costs a restore no extra wait.

| Old nodes that | Now |
|---|---|
| were paused or suspended | hold answers until their next round. A write or a deletion is checked after its commit, since the pause may fall inside it |
| are cut off from the bucket | are asked by the restore at their peer ports, and it gives way |
| are cut off, while a voter is not | hear of the restore from that voter |
| know of the restore | refuse reads too, unless the request says that it is a rescue. `export` does that after the refusal, and says so |

**What is left, and why.** A cluster whose voters can reach neither the bucket nor, while it ran, the restore. No message from the restore has then reached any node that
the cluster can hear, so all that it sees is the same as in an outage of the bucket with no restore. Any rule acts alike in both runs, and in the outage writes must go on.
The restore can't wait for the nodes either, since to it they look the same as lost ones. That covers nodes that were paused and wake without the bucket, and a restore
under a new secret, which the old nodes don't talk to. They stop within 2 s of reaching the bucket, and what they took can be exported.

**Not done.** A lease that only the bucket renews closes that too, but stops every write 6 s into an outage. Refusing a restore if anything listens at an old address needs no secret, but
also refuses for a paused node, whose kernel accepts the connection, and for another cluster's.

**Cost.** None while the bucket works, and none as an outage begins. After a start, or a pause of over 4 s, the first answers wait for one round: two reads, or up to 3 s in an outage.
In an outage each node calls the root voters every 2 s. A replaced cluster answers only `export`.

**Tests.** The simulation's `restores/unawares.rs`, and `old_nodes_neither_acknowledge_nor_answer_after_a_restore` and `a_restore_gives_way_to_nodes_that_run_without_the_bucket` in `faults/test_backups.py`.

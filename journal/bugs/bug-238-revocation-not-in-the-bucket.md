# Bug 238: A restore undid a revocation that a node took without the bucket

**Found by** a model tester, on real processes.

**How it showed.** A node that was cut off from a healthy bucket confirmed a key's revocation or a team's deletion at once. Every disk was then lost, and `restore` brought the key back.
So it did 0.1 s after an outage of 13 s.

**Cause.** The node judged by its own last looks at the bucket, though the group's leader stores the checkpoint. Any other failure of the wait was only logged.

**Fix** (`node/flush.rs`, `upkeep/checkpoints.rs`). The node waits for the checkpoint, through failures and changes of leader. Meanwhile it and the group's voters try writes. It confirms without
the checkpoint only if none of those passes for 4.7 s. If some pass and the checkpoint is still missing after 10 s, the request gets a 503, though it has taken effect.
A leader that finds itself alone without the bucket sends the wait on to its successor.

**Found beside it,** by reading. The commands take a 404 after a failed try for a success, and that 404 did not wait for the bucket. Now it does.

**Not taken.** Going by whether the node counts as sick. It never does while the bucket takes its peers over 0.7 s.

**Cost.** During an outage these requests take 4.7 s each, where all but those of its first 10 s returned at once. A 404 for an unknown key or team takes a look at the bucket.

**Tests.** `a_restore_undoes_no_removal_…` in `faults/test_backups.py`. In the simulation's `losses/repairs.rs`, `a_restore_undoes_no_revocation_…` and `a_removal_that_the_bucket_lacks_…`.

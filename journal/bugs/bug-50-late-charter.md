# Bug 50: a late PUT of the charter locked a cluster out of its bucket

**Found by** a model tester, who delayed, doubled and falsified single requests to the store.

**How it showed.** The first try of a restore's PUT landed after the undo, or after a second restore. The charter then named a cluster
without records, and no command found the right checkpoints. A `restore` that was paused did the same.

**Cause.** `charter` was written over without a condition, long after the look that justified it.

**Fix.** Who has the bucket is now a chain of deeds, `charters/{number}` (`bucket/deed.rs`). Each is written only if its name is free, so a
late or paused writer loses. A restore takes two. The first shuts the old cluster out; the restore then reads the checkpoints again, and
gives way if they have changed. A node of the old cluster that sees the first deed takes the bucket back, so a restore that was broken off
needs no operator. Only the second lets new nodes start. `charter` holds just the format's byte, which earlier releases refuse. A record
that arrived damaged is replaced under `If-Match`, so that can't land on a whole one either.

**Set aside.** `If-Match` on `charter` alone: an undo brings the same bytes back, and so the same ETag. One deed for a restore: a restore
that was paused before it would take the bucket with checkpoints that the old cluster had since left behind.

**Cost.** Format 4. A node makes three small reads every 2 s where it made one, and three more with each checkpoint. A start lists
`charters/`. The store must take `If-Match` on a PUT, though only to mend damage.

**Tests.** In the simulation's `restores/late.rs`, every request of a restore and an undo lands once more at the end, and a restore is
paused at every stage. `races.rs` has restores, undos and clusters race at random on a store that doubles requests. All failed before.
`contract/restores.rs` restores the buckets and backups of each release.

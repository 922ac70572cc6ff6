# Bug 19: a sole voter, or a rolled-back majority, believed its disks

**Found by** a model tester, on real processes. The project's records admitted the case of a majority.

**How it showed.** A cluster had grown from one node to three. The first came back with a disk from before that, and served alone: up to 189 stale
answers, and 278 acknowledged spans lost. Three rolled-back disks answered stale too, though the bucket had a newer checkpoint.

**Cause.** Recovery asked only the voters that the disk named. The bucket's record of voters was written after a change, for the root group alone, and
was read only after 3 s without a leader.

**Fix.** The bucket is each group's witness (`mesh/src/raft/witness.rs`, `cluster/src/bucket/voters.rs`).
- A leader notes the new voters, with its committed position, after the newcomer has caught up and before it gets a vote.
- A group that starts with no running member reads that record and the number of its newest checkpoint. It waits if its best log ends before either,
  or if the noted voters can't be accounted for.
- A sole voter waits for the bucket. Three whole copies start without it after 3 s, because a power cut during an outage of the bucket must not stop a
  cluster whose disks are within the promises. Each leader asks again, and the group stops once the bucket shows its age.

The records are numbered, written conditionally and never deleted. That also mends the first case of bug 61, where a late write of the old record
kept new nodes from joining. A node also keeps the root's voters in its folder, and so finds the cluster without its seeds or the bucket.

**Not done.** A Raft position in each checkpoint. The number in its name needs only a listing, and earlier releases' checkpoints have it too.

**Cost.** A single node doesn't start while the bucket is down. No voter is added or replaced during an outage. A start of all nodes takes two or three more
rounds to the bucket and a second replay of each log, or 3 s more without the bucket. Old disks that the bucket does not contradict still pass.

**Tests.** In `losses::old_disks`, in the simulation: `the_first_node_does_not_go_on_alone_…`, `no_voter_is_added_before_the_bucket_knows`,
`disks_older_than_the_checkpoint_…`, `old_disks_that_started_without_the_bucket_…` and `a_late_record_of_voters_…`. All failed before the fix.

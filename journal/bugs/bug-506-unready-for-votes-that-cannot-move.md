# Bug 506: in an outage of the bucket, restarted nodes stayed unready

**Found by** a model tester, on real processes.

**How it showed.** The bucket was down, and a zone was away for longer than `--replace-after`. After its return, each other node that was restarted stayed "catching up" until the outage ended.

**Cause.** The roster had given the zone's seats away, but a move needs the bucket. A starting node waited for every seat that the roster listed for it.

**Fix.**

- It does not wait for a seat if most of the group's voters say that it has none, and they are enough without it (`members/protection.rs`, `members/readiness.rs`).
- With nine nodes the planned moves would have crowded a zone, so the returning nodes were right to wait. The roster now takes back an unfinished move if the group's own voters are up and better spread (`members/voters.rs`).

**First try.** The node judged by its own copy of the group. But it may have none: a new leader held the turn to change the voters while it waited for the bucket.

**Cost.** None.

**Left.** `may-stop` refuses while any move is unfinished, and so may for the whole outage.

**Test.** `moves_of_votes_that_wait_for_the_bucket_…` in the simulation's `placement/readiness.rs`, with six and nine nodes.

`…_keep_no_node_from_stopping` shows what is left, and is expected to fail.

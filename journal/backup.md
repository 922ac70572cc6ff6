# Backing up a bucket that is in use

## The problem

The manual advised a snapshot of the bucket, which S3 doesn't have. A plain copy fails too: a replaced object is deleted 15 s after
its merge, or 2 s after if a deletion waits for it, so a checkpoint and the objects copied minutes later don't belong together.

## Options

| Option | For | Against |
|---|---|---|
| Pin a checkpoint, so that the collector spares its objects | One pass, one instant | Needs a running cluster and a lease. Deleted traces stay in the bucket for as long as a backup runs, and an abandoned pin keeps garbage |
| Bucket versioning, and a list of versions | No copy | Deleted spans stay for good, and it doesn't survive the bucket |
| Chase the checkpoints (chosen) | Reads only; works on a stopped cluster and on another backup | Copies some objects in vain, and must outrun the writes |

Only the last was built, so there are no figures to compare. Rounds shrink because each copies only what was written during the one
before. Waiting for a whole group to hold still would let one busy team hold up all the others, so each team is finished on its own,
and the backup's checkpoint is made of views from different rounds.

That has one trap. A team that was finished early, then deleted and created again, would be there twice under one name. So a finished
team takes any later view whose objects are all there, and a deleted team's view has none.

A first test asserted that the backup ends up the size of the source. It was 10,028 bytes against 9,149: a team whose old objects had
all been read before the merge keeps its old view, which is as valid.

## Telling a backup from a cluster

An update deletes what the destination no longer needs, which in a live bucket would be its uploads in flight. And a node with an empty
data folder would found a new cluster on a copy that lacks `formed`. Both are ruled out by the backup's charter, which has no proof of a
secret: `backup` writes only where it finds such a charter or nothing, and no node accepts one until `restore` has replaced it.

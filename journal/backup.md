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

## What can harm a backup

Three ways to lose data were reproduced. All came from trusting what a run had not seen for itself.

| Fault | Cause | Now |
|---|---|---|
| `--to C,B` deleted live segments in B | Only the first endpoint had a charter, and every second endpoint has the place (1, 2) | The endpoints of a list share a mark. Nodes and `restore` check it too, since `restore C,B` or a node on `A,D` does the same harm |
| Reruns kept corrupt objects | A run that failed dropped its other copies between their upload and their check, and the next took any listed object for whole | Only the backup's own checkpoints vouch for an object. Any other is read through once |
| A failed run destroyed the only checkpoint | An unchanged source has the same checkpoint number, and that name was written over | A backup numbers its checkpoints itself, and creates each once |

Reading every object on every run would also have mended the second, and would find later decay. It would read 70 TB a night at the
target's size, so that was left to `restore` without `--yes`, until [a bug](bugs/bug-95-decayed-backup.md) showed the price. One record for all groups would make a run atomic, but teams stand
alone, so a mix of two runs is as whole.

The own numbers also settle two runs at once: only one can create the next. The loser has deleted nothing, and the winner deletes only
what it listed before it read the source, which no later checkpoint can need.

Relatives that were found on the way: `backup` wrote `place` to a mistyped source; swapping two backups set the newer one back; a store
under `PREFIX/data` was listed as part of `PREFIX`. A backup of format 2 on several endpoints has no marks, and can't be told from a
cluster's second endpoint, so it is restored but not updated.

## Slow links

Each part was allowed 1 s and its own bytes at 8 MB/s. A backup has 32 parts in flight, which take 13 s at 100 Mbit/s, so every try was
dropped before it could end. A large transfer is now allowed time for all bytes in flight to its endpoint, and starts with the doublings
that the last one needed. In the test's model of a shared link, under 1% of the time is wasted at 100 Mbit/s and under 20% at 10. Watching
a body's progress was not built: socket buffers swallow most of a part at once.

## Telling whether a cluster lives

| Option | For | Against |
|---|---|---|
| Watch its checkpoints | No change to nodes | An idle cluster writes none. Kept as a second check, for nodes of format 2 |
| Call the voters | Quick | The operator's machine may have no way to them, and the secret may differ |
| A pulse in the bucket | A dry run sees it too | If every node writes it, 450 writes a second at 900 nodes. If a leader does, a minority goes unseen |
| A roll call in the bucket (chosen) | Any one node answers, and nothing is written while nobody asks | Two small reads by each node every 2 s, and `restore` takes 6 s |

No test of life is sure, so safety rests on the undo: a restore deletes no segment, and keeps the charter that it replaced. Taking the
bucket back by itself would spare the old cluster an operator, but one forgotten node could then undo a restore that was meant.

## The newest spans

A backup has only what was sealed, and its report did not say so. The bucket can't tell what is missing: a commit changes no checkpoint.

| Option | Verdict |
|---|---|
| Wait for `--seal-after` | The command knows neither that time, nor whether the cluster runs |
| Ask for a flush through the bucket, as the roll call does | It needs no token, but the command would write to the source, and a leader would poll for ever |
| Flush whatever answers at the default URL | It sends the admin token to a port that nobody named, on a machine that is seldom a node |
| **Flush the cluster if it is named, and otherwise say what is lacking** | Chosen |

The status has the cluster's id, so that a flush of another cluster is not taken for this one's. A failed flush does not stop the backup, which is needed most when the cluster is in trouble.

## Damage that nodes mend by themselves

| Failure | What happens |
|---|---|
| A proxy answers 404 in the bucket's place, or the bucket itself is deleted | It counts as down. Only S3's `NoSuchKey` means that an object is missing. |
| A request to the bucket lands late or twice | It can't change who has the bucket, or remove what a restore needs. |
| A checkpoint is missing or corrupt | Its group stores it again within about a minute, and for any flush. |
| A record in `named/charters/` is corrupt | The one before it counts, and the first is there twice. If none is whole, the nodes write theirs again within seconds. If a restored cluster has lost all of its own and the old cluster's remain, its nodes refuse the bucket. |
| A small record at the second or a later store URL is damaged | The nodes write it again within about 2 s, if the other records there fit. |
| An upload is damaged on its way | The store refuses it for its checksum, and it is sent again. If the store does not check checksums, each upload is read back before anything is dropped for it. |
| A directory object is missing or corrupt | Searches read its segments without it. If it stays so for 6 s while the bucket otherwise works, it is made again from its segments, which are only read. One of over 256 MiB is kept despite a damaged page, whose keys then rule nothing out. |
| A node is given a copy of its cluster's bucket | After each start a node stores a token, and seals, merges and deletes nothing until other nodes have seen that in their bucket. If they don't find it, it fails `/readyz`, refuses spans, and [stands aside](../docs/failures.md#a-sick-node) as without the bucket. Running nodes outweigh those that start; if all start, or none that runs has answered since, most root voters decide. |

Objects and unfinished uploads that a failed seal or merge left behind are deleted within about a minute.

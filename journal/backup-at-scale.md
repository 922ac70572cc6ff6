# Backing up and restoring 80 TB

## The problem

`backup` read every object that it kept, and `restore` every object, through one process and on one core. At 1 GB/s that is 22 hours for 80 TB, even if nothing is new.
With 37,000 small objects on the test store, a first backup took 337 s and one with nothing new 187 s.

## Copying inside the store

S3's `CopyObject` moves no byte through us. But a backup vouches only for what it knows to be whole, so the copy needs a checksum that can be compared with something.

| Option | Against |
|---|---|
| Compare the copy's CRC-64 with the one that the store keeps for the source | S3's reference says that a source's checksum is *copied* to the new object. A store that does so would confirm a source that has decayed. Objects of early releases have none |
| Keep a checksum in the ledger | The same, and a change to every record of an object |
| `UploadPartCopy`, which has to compute one for its range | Three requests or more for each object, and unfinished uploads to clean up |
| Read the copy back | It saves only two transfers of three. Kept for stores that give no checksum |
| **Ask for a CRC-32, which uploads don't have** | Chosen |

The expected value needs no record and no read. Each page ends with a CRC-32 of its id, number and payload. A CRC-32 that runs over both takes the payload in twice, which cancels it. So all whole objects of one id and length have the same
CRC-32, and a page that is damaged, misplaced or another object's changes it. Working it out takes one 32-by-32 product of bits for each page. This is usually called the weakness of a CRC around a CRC. Here the inner ones are what we want checked.

A copy does keep a CRC-32, so the copy of a copy may again get one that was passed on. A HEAD beside the copy finds that out, and the object is then read back. That covers copies of backups, and restored clusters.

`CopyObject` ends at 5 GB. Full segments have about 2 and a directory's parts 1, so longer objects simply take the next way. A failure may come inside a 200, so only a `CopyObjectResult` counts.

The rules are from S3's API reference. **Amazon S3 itself has not been tried.** With MinIO (2025-01-20) no copy was confirmed by a checksum, so every object was read; that backup, a copy of it and its restore worked.

## Spreading the rest over the nodes

| How a node gets into the backup's bucket | Verdict |
|---|---|
| The command sends its keys | They would cross the admin API and the peers' links, and lie in every node's memory |
| The command signs a URL for each request | No keys move, but an upload's checksum must be signed before the node has read the bytes |
| **The node's own keys** | Chosen. Nothing is sent or stored. An operator who wants nodes shut out of the backups gives them no permission, and the command does the work |

A signed request shows its host the key's id and the session token, and the admin token should not make nodes call any address. So a node signs only for its bucket's own service and its `--backup-hosts`.

The command still decides everything and asks for one object at a time. A job in the ledger would outlive the command, but a second path would be needed for a cluster that is down.

## Not reading what is kept

[Bug 95](bugs/bug-95-decayed-backup.md) was that a run trusted a copy that had decayed, and its fix was to read everything. Cost that follows what is new can't keep that whole. Now each run leaves a record of what it saw whole, with
each object's ETag, length and date. One listing then finds whatever is missing or was written since. For silent decay each run reads 1 GiB again, the longest unseen first, and its report says how old the rest is.
So a small backup behaves as before, and `--recheck all` does for any.

The first version counted only bytes, and read all 37,000 small objects again in 166 s. An object now counts for a MiB at least.

## Restore

It has no nodes to ask. It uses all cores, keeps the same kind of record, and `--share` lets several machines fill that in.

It does not believe the backup's record, since it is how a backup is checked. A run without `--yes` writes nothing, because the manual promises that; `--share 1/1` is the check that resumes.

## Measured

One run each of `scale/upkeep.py --segments 36000 --teams 900 --backups`. The machine was busier during the first, so small differences mean nothing. The objects are tiny: this counts requests, and no run has timed large ones.

| | A flush | A first backup | Nothing new | A restore |
|---|---|---|---|---|
| Before | 8.6 s | 337 s | 187 s | 50 s |
| Copies inside the store, and more reads at once (a debug build) | 6.2 | 74 | 166 | 32 |
| The recheck bounded by objects, and the bucket listed in sixteen ranges at once | 1.0 | 62 | 17 | 19 |

The listing was the only step of the cluster's own upkeep whose time grew much with the segments. Starts, deletions and retention [hardly do](figures-to-0.4.md#upkeep). By the CPU that a status takes, a plan of
merges for 4,900 segments is about 10 ms, so that moved from the leader's event loop to the pool. A status still makes its plans on the loop, and each group's sweep still lists the whole bucket, page by page.

## The three ways in 0.3.0

Each object takes the first of these ways that works, and the report counts them. A copy that was read back counts for its reader.

| Way | When | At once |
|---|---|---|
| Inside the store | Both buckets are on one host, or in Amazon S3, and the object is under 5 GB. If the store computes the copy's CRC-32, that proves every page and nothing is read. Otherwise a node or the command reads the copy back | 128 |
| Through a node | The cluster was named, and the nodes' own keys may list, read and write the destination. Nodes sign requests only for their bucket's host, for Amazon S3 if that is where it is, and for their `--backup-hosts` | 4 on each node |
| Through the command | Always. It also takes short objects while the nodes are busy | 16 |

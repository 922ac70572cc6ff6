# Dead rows

## The problem

A live team replaces one span in a hundred, some of them minutes later, and deletes a trace now and then. The generator did neither, so no benchmark showed
three costs:

- A block of 128 rows that held one replaced copy was read row by row. With 1% replaced that is three blocks in four. A mark did the same to its block, and a
  pending deletion to its whole segment.
- Past 1,000 marks in a team, the most marked segment was rewritten: 1.9 GB for a few hundred spans.
- Each segment that held a deleted trace was rewritten at once, because every search carried all pending deletions. A thousand scattered traces cost 1.7 TB.

## Rows that are dead when a segment is written

The footer lists them, in about a byte each, and the stored size of a set counts only standing rows. A snapshot from before the last replacement reads
just those rows, for their sequence numbers. Only a cursor has such a snapshot. A table of its own would keep the footer 2 KB shorter, but cost a request when cold.

## Rows that die later

| Where they are kept | For | Against |
|---|---|---|
| As marks, which each searcher resolves to rows and remembers | No change to the ledger | A mark takes 50 bytes in the ledger and in every call, for good: 50 MB at 200 for each of 4,900 segments. Each restart reads the rows again |
| In an object beside the segment, as Lucene has | Any size | One more read for each segment and search, and one more kind of object to collect, back up and repair |
| **In the segment's record** | No read. Merges, checkpoints and backups get it with the record | It must stay small |

A group's leader asks a segment for the rows of its marks and of deleted traces, and the ledger adds them to the record and drops the marks (`upkeep/purge/burial.rs`).
An entry takes 3-5 bytes while a cursor may need its sequence number, and one or two after that. A segment is rewritten when it has over 16,384, or, once no cursor needs
them, over 4,096 and one row in 64. So 1% of late replacements rewrites nothing.

- The ledger refuses a burial for a segment that a job has claimed. So a job always starts with all its inputs' dead rows, and none has to be carried over to its output.
- A mark waits until its replacement is sealed, as in a merge. Until then a count reads the one block of rows that the mark may name.
- Dead rows are applied where a block of rows is opened, so searches, merges and reads of traces can't disagree.

**The price:** a common phrase is no longer counted from the footer alone once its segment has such rows. It takes one request for the set. Correcting 12,000
stored counts would take reading all the sets, 150 MB, for each burial.

## When deleted text leaves the bucket

Hiding rows removes no text, and a trace's pieces and positions are spread over a segment's text, terms and sets. So its segment has to be rewritten, and the only choice is when.

| Rewrites | One trace leaves | 1,000 scattered traces, of 54 TB | A team that keeps deleting |
|---|---|---|---|
| at once, as before | in a minute or two | 1.7 TB at once, on every node that merges | a rewrite for each deletion |
| after a fixed wait of a day | in a day | the same, a day later | one pass a day |
| **4 GiB at once, then the team's stored bytes in a day** | in a minute or two | over 4.5 hours | one pass a day at most: 110 MB/s, or about 3.5 cores of 200 |

These are arithmetic. We took the last, since the earlier promise holds for single deletions and for all of a small team, and the rest has a bound that can be stated.
The oldest deletion's segments go first, and each rewrite drops every trace that was deleted before it. A week would cost a seventh of the CPU, but the limit of 50,000
pending deletions would then allow only one in 12 s. With over half of that limit pending, rewrites don't wait.

## With stacks and volumes

Release 0.4.0 rewrote 2 TB in five hours for a thousand scattered traces of 54 TB, and a count cost 40 times as much until they were buried. The aim was a tenth. **It is missed, and nothing was changed for it.** Both runs are of `ddb1b497`, one each.

One node had the rig's real load, four segments of 50 GB together, and 1,000 of its traces were deleted. Two nodes had 1,000 small aliases in 32 volumes, and 1,000 ids were deleted that no trace has, since aliases share their traces.

| | 0.4.0 | Now |
|---|---|---|
| A full segment's rewrite | about 60 CPU-s | 2.3 GB, and about 50 CPU-s |
| A common word's count on the aliases, before: requests; MB; CPU-ms | | 47; 0.6; 24 |
| Until the deletions are buried, which took under 6 s | 40 times | 1,082; 698; 2,659, which is **110 times** the CPU |
| Afterwards | | 44; 0.5; 17 |
| The same on the real load, which has no volumes, once its rows are dead | | 4 requests and 75 CPU-ms for the first, where it took none and 1 |

A count is far cheaper than it was, so the same work is a larger multiple of it. That work is one request in each segment, to learn whether it has any of the traces.

The rest is arithmetic. The largest team has 6,600 segments of 1.8 GB, of which a thousand traces lie in 930.

| | 0.4.0 | Now |
|---|---|---|
| Segments rewritten | 2 TB | 1.7 TB |
| Time, at the team's stored bytes in a day | five hours | 3.4 hours |
| New columns, and their copies in volumes | | About 1.3 TB each, and 30 CPU-s a column. Erasure does not wait for them |
| CPU | 15 hours | About 18, and the volumes' merges |

So **erasure at size writes over twice what it did,** once the volumes have caught up. A segment that is rewritten alone still tokenizes its text, for its filter. Blanking a trace's own blocks and postings would spare that, but not the new column, since the old one dies with the segment's secret.

# Volumes in the cluster

## The problem

At full size a burst's 60 counts took 200 CPU-s, 300,000 requests and 12-23 GB, since each read every one of its segments. [A volume](volumes.md) counts 64 segments in a few reads, but only on a node that holds all their footers and maps.
That is about 570 MB, and a node holds under 4 GB. So the question was how to place units that are 64 times coarser than today's, and still keep [one plan](one-plan.md) that fits.

## Placing

A unit test of the planner of homes deals 900 Zipf teams with 45,685 segments to 100 nodes. The last column weighs the 40 largest teams as the burst does.

| columns of a volume | its searcher | the fullest node against the mean | volumes and single columns that a count reads |
|---|---|---|---|
| no volumes | by hash | 1.17 | 2,343 segments |
| 64 | by hash | 2.04 | 67 |
| 64 | dealt out | 1.55 | 67 |
| by the team's size | by hash | 1.78 | 66 |
| **by the team's size** | **dealt out** | **1.23** | **66** |
| 32 | dealt out | 1.28 | 89 |
| 16 | dealt out | 1.16 | 155 |

**A team's volumes are a 32nd of its segments wide, from 16 to 64, and are dealt out.** The burst's counts fall mostly on the three largest teams, which keep the full width. The smaller ones have more volumes but fewer single columns, so narrow volumes cost them nothing. We had expected a fifth more reads.

**A shelf is a small number.** The ledger gives each new volume the lowest that its team has free. Shelves take their searchers in turn, each its first choice among those that have fewest (`views/owners.rs`).
So a shelf's searcher depends on the home and on nothing else, and no volume moves when another comes or expires.

| Weighed on paper | Why not |
|---|---|
| A shelf for each segment from its first job, as [the design](format-7.md) had it | It spares one move of a segment's tables, which is 0.075% of ingest, or 1 MB/s at full size. But a team's newest 64 segments, which most pages read, would all lie on one node |
| Dealing out the volumes that exist, in order of age | Each expiry would move a chain of others, and those would be cold |
| Four searchers for each volume | Four times the requests, and a round more to learn where each one's quarter of an entry lies |
| Reading the volume anywhere, and mapping positions on the segments' owners | The key to a column is in its segment's footer |
| The root leader places each volume | A new kind of record and a second planner, for 5% of the fullest node |

A single column stays with its segment. The job that joins a volume names its segments to their new searcher before the swap, as a merge does.

## Building

A merge of volumes is a [long merge](long-merges.md) whose parts are of another kind, so the plan, the parts, the join, their garbage and their failures are the directories' own.

- **A column's job claims only the column.** Its segment can be erased meanwhile, and the job then fails to commit.
- **A merge outlasts its columns' segments.** It copies ciphertext, so a team that deletes all the time still gets volumes.
- **A volume that has lost half of its segments is merged again,** with the new columns. The design dropped it, which would have cost 32 columns' jobs of 40 CPU-s each. One whose rest expires soon is left alone.
- **There is no rule by the clock.** The design merged 16 columns after an hour. The narrower volumes of small teams do the same, and the policy stays a function of the view.
- **A team's first column is made alone,** and so is the one after a misfit. Each job would otherwise choose other heavy words, and no two columns could be merged.
- **Nodes of 1 GiB build none.** A column needs more than their 86 MB for merging.

## Counting

A volume is one more kind of target, so owners, failover, the gate and [kept results](work-done-once.md) apply as they are. A volume that is gone, corrupt or too large answers nothing, and its segments are counted one by one.

**A count takes the directories' first look, and then the volumes.** The first version sent words and short phrases to the volumes at once, to spare a round. But a count comes with a page, which takes that look anyway and two more rounds.
So it spared nothing, and an absent word's count asked about all 700 segments of a local rig: 54 reads and 30 CPU-ms, against 6 and 3 for its page alone.

These are of that first version, on a rig of 2,100 segments of 0.5 GB in 32 volumes and 52 single columns, with three nodes. They are means of ten counts without a page.

| | requests | MB | CPU ms | segments |
|---|---|---|---|---|
| rare phrase | 178 | 5.8 | 85 | 2,100 |
| boolean | 196 | 6.1 | 115 | 1,890 |
| passage | 1,563 | 57 | 280 | 420 |

Volumes left 111 of 44,105 segments to be counted alone. In a profile of such counts, the cluster's own code and the encoding of messages had 2% of the CPU, so targets were not made leaner.
**Single columns are what is left.** Each costs as many requests as a volume does, and a large team has 32 at the mean. Merging them in two steps would end that, for a second copy of every column. It was not built.

Counts stay scans. The scans' door has 16 places on a node of two cores, and the largest team has two counts under way at the mean (*arithmetic*).

## Pages

A page asks volumes for each segment's fewest and most matches (`read/plan/waves.rs`), in two cases.

1. **Beside the directories, about the next 24 segments,** if its phrase may be rare in each or its filter is unusual.
2. **In place of a wave, once segments have passed in vain:** about 256, and then 16 times as many.

Segments are searched in order as their volumes answer, so a page that the first few fill waits for no others. One that was not counted is taken to be no richer than those that were.
A node that lacks a volume's index answers nothing, so no stand-in is warmed for a guess. With a filter on labels, a lone key's set is read, since its size would rule nothing out.

The same searches ran once on a rig of 700 segments of 0.5 GB, before and after, and all answers were right. The first run was overloaded, and its figures are of each search's last try, so they may be too low and its times say nothing.

| without; with | searches | requests | segments | over four rounds | most rounds |
|---|---|---|---|---|---|
| boolean | 100 | 48; 32 | 17; 4.7 | 6; 0 | 9; 4 |
| rare phrase | 100 | 88; 54 | 41; 5.4 | 17; 0 | 10; 4 |
| common phrase | 100 | 7.7; 9.2 | 3.4; 2.8 | 1; 0 | 5; 3 |
| by service | 33 | 117; 77 | 102; 6.7 | | |
| by status | 30 | 114; 96 | 84; 11 | | |
| by `@tool` | 17 | 117; **267** | 81; 48 | | |

- **A fifth of the rare phrases still take four rounds.** That was not traced.
- **Volumes can't bound a passage in a field.** One in `@tool` searched all 700 segments in both runs. The first run reported only its last try, and the second its 3,877 requests.
- **A first version did not wait for the first 32,** and asked about vain passes beside the next wave. On another such rig a rare phrase's requests then rose from 57 to 68, and a vain boolean still searched 126 segments.
- In the planner's model, 4,900 segments that all pass in vain took 13 rounds. Now 16 are searched, in 6.

## What the run at full size showed

It had volumes, but counts went to them at once, and pages did not ask them. No answer was wrong.

| a count, beside ingest: means of 30 | segments | requests | MB | CPU ms | most requests |
|---|---|---|---|---|---|
| absent | 1,804 | 66 | 4.8 | 132 | 195 |
| common phrase | 2,683 | 136 | 4.7 | 262 | 340 |
| passage | 260 | 303 | 9.3 | 168 | 2,002 |
| rare phrase | 2,550 | 1,527 | 64 | 1,141 | 20,820 |
| boolean | 3,168 | 5,681 | 271 | 3,083 | 146,063 |

So a burst's counts took about 48 CPU-s, 77,000 requests and 3.5 GB by their answers, against an aim of 15, 25,000 and 1.2. A few booleans and rare phrases had most of that ([volumes](volumes.md)).

- **Counts of under 600 requests took 348 ms at the median on the idle cluster, and 960-1,470 beside ingest.** Of that, 260-450 ms were waits for the CPU and 520-880 for the store, which includes the scans' window.
  They still pass that window. The dear counts were counts in volumes too, so letting those by would have put 146,000 reads in front of the pages.
- **A stored count costs 50-100 µs a segment,** where the study had 3. Each column opens its segment's footer for the key, and the largest team had 62 single columns. Neither is mended.
- **Pages by service or status walked thousands of segments,** which is why pages now ask volumes under such filters.

# Tables have one plan, and it fits

## The problem

At full size, with warm caches and no search, the start of ingest had the nodes read 4-5 GB/s from the store, and then 0.6-4 for as long as it lasted. An empty cluster read 0.2. A cold start read 1.6 TB and took eight minutes.
Counting each read by who asked for it, on 12-24 local nodes, showed four causes:

| cause | one run of 0.4.0 | with a prototype that mends only that |
|---|---|---|
| A timer had coordinators fetch their directories' tables every minute. If those didn't fit, each round evicted the last | 25.8 GB in an idle minute | 0 |
| Homes followed the teams' rates | 1,787 of 17,321 segments moved in 25 s | 0 |
| Homes, and the ranks of owners, followed the nodes' weights | 51 of 218 segments moved for a dip of 8 s | 0 |
| A slow node's stand-ins were warmed whole, and so was any node that was asked for a cold segment | 0.53 GB | 0.04 |

The fetching was load, load cut weights, and weights moved more. And nothing dropped a former owner's tables, so a full node could warm no new share.

## Options

| | Why not, or why |
|---|---|
| Guard the queue, the timer and the stand-ins, as the prototypes did | Six callers could start a fetch, and none knew what the node should hold. With the first guard, a full node warms nothing new |
| Each node derives its list from the teams' views | Not built. A node is in some sixty homes, and would keep all their views current |
| Each node asks the groups' leaders for its list | Not built. A thousand nodes would poll every leader, though nothing changes |
| **Each group's leader makes the lists, and tells what changes** | Chosen. It has the views, and a quiet cluster sends nothing |
| List the writers inside the home, and let small teams' homes follow the rate | Not built. A new, fast team needs twenty writers and six searchers, and hashed writers leave the busiest node at 2.3 times the mean |

## The design

**Lists** (`tables/list.rs`, `tables/telling.rs`). Every 2 s a leader ranks the searchers for the segments of each team that has changed. A node gets only its lists that differ. It gets all of a group's after its own restart,
from a new leader, or if its stamp shows that it has missed a message. A node that is down stays an owner for ten times `--replace-after`.

**The plan** (`tables/plan.rs`). A node sorts its entries' parts by kind, and then newest first: footers, kept directories' words, row maps and origins, guides, and the rest of kept directories. It cuts them to three quarters of
its disk cache, or to a part of its memory if that is more. A part enters only while a sixteenth of the room stays free, and stays until the room is full.

**Each part is fetched once** for each time that it enters the plan. If a cache loses one, as when memory is short, searches bring back what they need. Refetching would make the reads follow the load again.

**The caches** (`engine/src/cache/plan.rs`) know the planned ranges, and evict them for nothing else. What leaves the plan becomes the next to go. Their own classes of tables and spare ranges are gone.

**Homes** (`members/homes/`). Searchers are planned from bytes and cores, and writers from rates and weights, as two lists. The format has room for one, so the writers are listed under the team's number with its bits
inverted, which 0.4.0 passes over. A place moves only once some move would gain 30%, and then all move that gain 10%. A changed home serves as soon as its next searchers lack no more than its present ones, so after a start with empty caches it hardly waits.

**Slow nodes.** A weight above 0 only chooses among a segment's owners. At most one node in twenty may have weight 0, since others then search its segments cold.

**Keepers.** A small directory stays with its maker. It used to move to a node that had one of the team's tails, and so followed the rate.

## Measured

At full size, on 100 machines of two cores, one run of each. The later build also has smaller tables, and a window for reads in the background.

| | 0.4.0 | with the plan |
|---|---|---|
| a cold start | 1.6 TB in eight minutes | 404 GB in 163 s |
| held by the median node; the fullest | 14.6 GB at the mean | 3.84; 4.42 GB |
| fetched ahead beside ingest, GB/s | up to 5 | 0.01-0.08, and 0.02-0.07 in an empty cluster |

A quarter of all weight was gone for most of that run, and no table moved for it.

| on one machine, one run each | 0.4.0 | with the plan |
|---|---|---|
| eight nodes whose tables don't fit: an idle minute | 10.7 GB | 0.00 |
| six nodes with 1.5 TB: the start | 5.9 GB | 1.9 |

These are of the planner's unit tests, with 900 Zipf teams in 45,685 segments on 100 nodes:

| | |
|---|---|
| the fullest node against the mean: tables; the work of counts | 1.16; 1.68 |
| the busiest writer against the mean | 1.14, where it was 1.13 |
| bytes that move while teams grow by up to a half, each at its own pace | 0.6% |
| bytes that move for a node that is gone | 1.2% |

The largest team now has 82 searchers. It had 59 by its rate, and its bytes alone would have given it 41.

Eight nodes went from 0.4.0 to this build and back, one at a time, beside ingest and six bursts. All 414 answers were right, and no span was lost.

## What else ingest reads

- **Fingerprints.** At full size, lookups read 30 GB in the first half minute and then 0.18 GB/s, against 0.004 in an empty cluster. Each writer loaded a quarter of its budget of each team's old fingerprints, at every refresh, so
  more than four large teams pushed each other out. Now only new segments' are loaded ahead, and those of a segment in which a write has missed a block. That is not measured yet.
- **Deletions.** On eight local nodes at 30 MB/s, merges had read 381 MB after 79,000 spans with a history and a deletion every 20 s. They had read 206 MB without the deletions, and 43 MB in an empty cluster with other senders. The rest is not explained.

## What it costs

- **A failed node's segments stay cold** until searches have read them, or for five minutes. Each costs its first search a round and its footer, and a count the blocks of its row map too. 0.4.0 warmed the stand-ins within about ten seconds.
  **The latency of that is not measured.** With a zone of three frozen, top 20s took 2.1-2.3 rounds, and 2.4 on 0.4.0. But the machine's load was 190, and the medians of the same build ranged from 0.2 to 30 s with or without a failure.
- **A node at half its speed keeps all its segments.** It sheds writes, merges and coordination.
- **A young team has six searchers whatever its rate,** until it has stored 128 MB for each.
- **A former writer is asked about the directories that it keeps,** until they are merged. That is one more call, beside the others.

## Wrong guesses

- **That directories' tables were large.** A coordinator fetched up to 37 MB for each directory. That was the zeros with which the rig pads them, since the common words' range ran to the object's end. The figures above still have them.
- **That guides might not be worth fetching.** With most of them cut from the plan, top 20s made 40.0 requests for 37.8, on teams of up to 93 segments. That shows nothing either way, and [they pay at 54 TB](large-teams.md), so they stay, after the row maps.
- **That a plan of five eighths of memory needs no further care.** The cache has sixteen shards, and one that got more than its share evicted planned pages. The limit is now of all shards together.
- **That counts cut weights because the kernel's work of receiving looks like lost time.** I wrote an allowance for that, and dropped it: the run at full size lost its weight under ingest alone, while a node read 5 MB/s.
- **That only fast teams need listed writers.** The busiest writer then had 1.29 times the mean, since the small shares could not make way.

## What stands in the way

- **Ordinary ingest cuts a fifth of all weight** on those machines, in an empty cluster too. Writers move for it. A cluster whose median node is late has no weight to spare, so the limit of a fifth should probably be 0 then. Only machines can judge that.
- After a restore, a large team's six hashed searchers fetch for some seconds before it has a home. On 18 local nodes the start read 6.4 GB for a plan of 3.8.
- A cold segment's footer is read whole, which is about 1.5 MB.
- A new leader sends all of its group's lists again, though the nodes have them.

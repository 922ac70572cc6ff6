# Searching 400 TB on one machine

## The problem

The largest team has 54 TB in about 4,900 segments, and nothing had held more than 1.4 TB. The figures for the full size were a line through one segment and three.
Making 54 TB takes 600 CPU-hours and 11 TB of disk, so no redesign could have been measured twice.

## Aliases

Real nodes load 105 GB once, which makes ten full segments. The test store serves seven of them under many names, with their start times moved. Searches read times only from columns
that have a base, and a time is nine bytes until 2261, so an alias differs from its original in about 2,000 places and in its checksums.

| Question | Kept | Not kept |
|---|---|---|
| Which real segments | One team's stream, with whatever segments its merges make. That load is also what the rig is compared with | A seed for each segment. System prompts follow the seed, so a passage from one would be in a single segment, where really it is in all |
| Keeping ids rare | Three neighbouring segments have one name each, and searches are drawn from traces wholly within them | Drawing from every trace after the haystack's last. Merges leave stragglers, and on a small load that left 4 traces of 1,400 |
| The ledger | The records of a backup in format 4, which the nodes' own `restore --quick` takes. Every later build reads those, so one rig serves old and new nodes. [Format 7 ended that](rig-volumes.md) | Today's format, which changed several times while the rig was written |
| The oracle | One scan at build time keeps each original's count and newest 20 for 2,400 searches | A scan for each run, which takes 85 CPU-minutes |

## Directories

A full segment's filter is 265 MB, so the largest team's directories are 1.3 TB. A merge packs each frame full, and so frame *n* can't be made without all before it.

| | CPU for the largest team | Kept on disk |
|---|---|---|
| Merge each distinct directory, and store it | hours for each, by arithmetic | 140 GB for each of the largest |
| Merge it, and keep only where frames can be made again from | the same | megabytes |
| A fixed range of positions for each frame | none | nothing; but aliases make rows vary so much that frames would be half empty |
| **Cut frames by an upper bound of their bits** | 17 s of wall time on a busy machine, with directories of up to 528 columns | 12 bytes for 64 frames, and the guides |

Only the last was built. A Rice code with any fixed parameter takes at most a constant for each position and a constant for each slot, and the encoder's own parameter for a chunk minimizes that same bound. The bound adds up row by row,
from counts alone. So the plan needs no position, every frame is sure to fit, and the nodes' own spline and guide are fitted to it. All 900 teams took another 10 s, since directories of equal size share a plan.

Nodes choose levels, keepers and the number of keys by a directory's length. Those of small segments are therefore filled up with zeros to 200 MB a column. Otherwise unchanged nodes would merge 4,900 columns into three directories.

## Against the real load

Both sides had ten segments and nodes of `6c6ebde`: five of two cores, with 85 MB of memory cache and 210 MB on disk each, and no ingest. Each run made the same 1,800 searches, and no answer was wrong.
The rig had three needles, and seven aliases of two originals. The machine was busy, but these runs had first call on their cores.

| means, two runs in turn | real | rig | |
|---|---|---|---|
| a top 20: requests | 18.3, 18.0 | 19.7, 20.1 | +10% |
| KB | 682, 670 | 769, 765 | +13% |
| reported CPU ms | 5.15, 5.21 | 5.35, 5.39 | +4% |
| with a count: requests | 26.3, 27.1 | 26.8, 26.6 | 0% |
| KB | 983, 1,009 | 1,183, 1,126 | +16% |
| reported CPU ms | 8.76, 9.52 | 9.39, 9.40 | +3% |
| a burst: CPU-seconds of the processes | 9.7, 9.9 | 11.5, 11.8 | +19% |
| top-20 p99, ms | 307, 320 | 378, 360 | +18% |

The worst single figure was the bytes of passages in the first pair: 27% more, and 35% with a count. The rig is slower because its store makes a directory's frames after the injected delay.

**The first comparisons failed.** The real load's top 20 cost 8.3-8.4 ms of CPU, and the rig's 4.2-5.6. There were two causes, besides a starved machine:

- In the real load the needles are the newest segments, and the rig spreads them. A search that is drawn from the segment where it starts does other work. `--needles-within 3` makes the two alike, and the table has that.
- In one run the nodes had fetched no table yet after 16 s, and the rig took their silence for being done. It now waits 28 s at least.

## What it found

`6c6ebde` is the build before any work on large teams, and `ec95bc28` the one after. Both ran on one rig, in turn, once each. [The manual of that time](figures-to-0.4.md#the-full-size-addressed) has the setting and the later build's other figures.

| | `6c6ebde`: 0.5 TB | 5 TB | 54 TB | `ec95bc28`: 0.5 TB | 5 TB | 54 TB |
|---|---|---|---|---|---|---|
| directories | 2 | 6 | 14 | 3 | 3 | 4 |
| a top 20: requests | 20 | 56 | 99 | 22 | 44 | 38 |
| MB | 0.8 | 2.9 | 4.8 | 0.8 | 1.9 | 1.4 |
| reported CPU ms | 8.3 | 8.2 | 20.4 | 7.7 | 10.0 | 9.6 |
| p99 without counts, ms | 289 | 431 | 2,970 | 291 | 948, on a busy host | 616 |
| a count: requests | 64 | 818 | 3,800 | 63 | 811 | 4,115 |
| MB | 3.8 | 113 | 595 | 3.8 | 108 | 586 |
| reported CPU ms | 49 | 180 | 1,728 | 43 | 154 | 1,594 |

| At 54 TB: requests; MB | `6c6ebde` | `ec95bc28` | the latter with a count |
|---|---|---|---|
| absent word | 19; 0.4 | 8; 0.2 | 15; 0.3 |
| id | 53; 1.2 | 23; 0.7 | 26; 0.5 |
| common phrase | 28; 0.0 | 1; 0.0 | 904; 14 |
| boolean | 57; 1.6 | 20; 0.5 | 15,207; 3,023 |
| passage | 197; 14.1 | 69; 2.7 | 102; 4.9 |
| rare phrase | 242; 11.7 | 109; 4.3 | 7,616; 359 |

Top 20s gained, though four directories flatter the later build, whose merges leave eight on average. Counts did not change, and are what is left: a boolean reads a megabyte of each segment that passes.
The line through 4 and 40 GB had put a count at 192 requests, 13 MB and 232 ms for each TB, and the rig gives 146, 21 and 57. It had put the whole burst at 16 GB, and the largest team alone reads 23.

On the way the rig showed that a start went on fetching tables into caches that were full, and that some starts had fetched none after 16 s. At 5 TB both builds still read 36-38 GB, in the cold burst and after it, for 8.4 GB of cache.

## Wrong guesses

- **The scan was to take 12 CPU-minutes, and took 85.** With 2,400 queries two thirds of it is the phrase automaton, at 30 MB/s. It now prints its progress.
- **Full segments were to follow each other in time.** Each spans about 3.5 times the distance to the next, since merges take seals of several writers and a root span starts long before it ends. Aliases keep that overlap.
- **The store was to be cheap.** At 5 TB a burst with counts, beside the nodes' prefetching, read 4 GB and filled its four cores. A fifth of that was copying, which is now done once. The rig prints its own CPU beside the nodes'.
- **A socket was to be all that a read holds open.** The store also opens an alias's empty file and its original, and ran out of files at 54 TB. It now keeps the originals open.

## A smaller rig

62 GB with 1,800 searches took 80 CPU-minutes and 16 GB of disk. It made two needles, and five segments of 7-12 GB for aliases. So 54 TB is 5,677 segments in ten directories, where the design has 4,900 in about eight.
That makes each count and each look at the directories dearer than on a rig of 105 GB, and the searches are others, so figures of two rigs can't be compared. It was not compared with its real load.

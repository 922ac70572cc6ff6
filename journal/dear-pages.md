# The slowest and the dearest pages

## The problem

[At full size](limits-at-full-size.md) the top 20s' p99 was 413 ms without ingest and 669 beside it. Of 450 rare phrases 39 took over three rounds, and a few pages read 100-950 MB. Narrowed pages with next to no match took up to 22 rounds.

**None of the changes below has run at full size, and none has been timed on nodes.** They are judged by counts.

## Method

I sorted that run's answers by time, rounds and bytes. Then [a program](../experiments/pages/README.md) played the 4,800 searches of a rig with four full segments, through the real planner and index, for a team of 6,600 aliases.
It has no tails, no small segments and no other load. A second rig had 3.8 GB of real traces in three segments. Every change left the digests of the hits as they were.

## The newest large segments had one owner

I had expected the small new segments to add a round. They don't: on three local nodes with 11-17 of them, 4 of 552 plain pages reported a fourth round, and two of those had not taken one.
`read_rounds` adds a call's rounds to the longest chain so far, which may be another's. So it overstates, and half of the rare phrases with four at full size ended in about 300 ms.

The cause that I found is in `views/owners.rs`, by reading. A team's sixteen newest segments are *hot*, and have up to six owners. But the largest team has 31-53 small ones while it is sending, and those took all sixteen places.
So the large segments that every rare phrase and boolean previews had one owner each, and a hedge met a cold stand-in. That fits the run: 14 of that team's 136 rare phrases waited for a second call beside ingest, and none of 26 without it.

Segments of under half the mean length no longer count. It costs the copies of the large segments' tables, which a team at rest had anyway, and of the further small ones. The bound of an eighth of the team's bytes stays.

## What else changed

| Change | Before | After |
|---|---|---|
| A preview says what its lists cost, and waves are priced by that. A passage's is guessed at three times the usual | Boilerplate: 12.3 segments, 205 reads | 6.7; 163 |
| That, and a small segment that is ruled out counts only by its size in the estimate of hits. In the planner's model, with 40 small ones first | 25.2 segments | 6.0 |
| A page with a `NOT` reads its words' sets with its first lists, and recipes are read to spare lists only if they cost less | Booleans: 43 of 3,072 previews took over a round, and one five. The worst page took nine | 13, and none over two. Four |
| The same, for booleans with a status | 441 KB a preview | 328 |
| A passage's text is read ahead wherever its rows hold one of its windows, and so beyond a seam. Real traces | 156 of 508 visits found their hits in one round; 21.0 reads | 274; 21.8 |
| The same, on generated traces | 34 of 1,440 took more | 21 |

The sets cost a boolean 0.4 reads a segment. Noting the windows' places costs a passage's preview 10-20% more CPU.

Two rules have only the model's tests behind them. A long passage that disappoints waits for the directories' second look before it asks volumes; that would have ruled out three of the run's four dearest, and costs the others a round.
And volumes are asked about all segments as soon as the evidence calls for it, even while others are under way. In the model that spares a boolean without matches one round at the worst, and a narrowed passage next to nothing.

In all, 36 of the 4,800 plain pages take over three rounds, where 43 did.

## Tried and dropped

| | Result |
|---|---|
| Price previews in full once some have shown matches | Phrases with long lists and one hit a segment took a fourth round, and needed those segments anyway. The price is now the root of the ratio |
| Read ahead at every window that has at most two places | As good on generated traces, but 159 visits on real ones, for 274. A real passage's windows are in many pieces |
| Read the first 256 KB of text with every passage. What stands between messages is there | By the offsets that were read, it would spare 11 of the 21 generated visits their round. That is too few for the bytes. Not built |
| Fewer keys in directories, which are three in four of a passage's reads | A segment that is passed in vain costs 14 reads, and a wide directory has 2,752. By arithmetic the depths are within two keys of the best. Not built |

## Narrowed searches

These are of `ddb1b497`, **before these changes**, on three local nodes with 1.8 TB in 136 segments and no ingest. Each row has other queries. The figures are the answers' own, as median; mean.

| | Searches | Rounds | First reads | MB | CPU, ms |
|---|---|---|---|---|---|
| Top 20, plain | 140 | 3; 2.5 | 22; 36 | 0.8; 1.5 | 14; 19 |
| with a status | 140 | 2; 2.3 | 32; 85 | 1.1; 4.8 | 17; 63 |
| with a service | 140 | 2; 2.6 | 28; 73 | 1.2; 7.4 | 28; 84 |
| in `@tool` | 140 | 2; 2.5 | 25; 59 | 0.8; 2.9 | 21; 35 |
| Count of a common phrase | 20 | 2; 2.2 | 20; 20 | 0.3; 0.3 | 11; 12 |
| in `@output` | 20 | 2; 2.1 | 20; 21 | 0.4; 0.4 | 15; 17 |
| Count of a passage | 20 | 3; 3.4 | 42; 76 | 0.6; 2.2 | 12; 36 |
| in `@tool` | 20 | 3; 3.5 | 40; 306 | 0.7; 10.1 | 15; 62 |
| 250 ids with `OR` | 1 | 3 | 1,211 | 48 | 192 |
| 260 | 1 | 4 | 1,168 | 29 | 139 |

**A status or a service misses the goal of twice a plain page's cost in the mean.** Counts in fields meet theirs, but for passages in `@tool`. In the narrowed burst at full size, the counts' last tries reported 0.7 GB and the pages 2.6, so most of its 26 GB went elsewhere, probably to earlier tries and stand-ins.

## What stands in the way

- **A narrowed page without a match is a count.** Directories know nothing of labels or fields, so it must ask every volume: about 260 MB for a rare phrase in 6,600 segments. Only keys for labels would end that. The rig overstates how often it happens, since all its haystack is two segments.
- **A short passage of a template can pass every directory.** Five of 800 did. They took 5-11 rounds, and by the model 0.4-1.8 GB of volumes. In one, the volumes could not tell, and 3,300 segments were previewed.
- **A word without grams beside a very common one** still reads the whole list, of 4-11 MB in each segment.
- **A stand-in takes a round more,** since it lacks the map. That is the likely cause of the fourth round of ids and passages in one burst of the run.
- A passage still takes about 130 reads. The index is only about 4 of a page's 25 CPU-ms; the rest is requests and calls.

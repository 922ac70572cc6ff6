# The directories of a team that is sending

## The problem

The largest team seals a segment every second, and each comes with a directory of its own. On real machines `751130b` made 22 requests for an absent word
and 140-160 for a phrase, nearly all of them to directories that would be gone within minutes. Merging them faster costs CPU, which is what those nodes lacked.

## Options

| Option | Why not, or why |
|---|---|
| Merge young directories sooner | The leader already had 25 merges due. It can't get below about ten |
| Coordinators cache them whole | Six coordinators would each download 5% of the team's input, and hold a GB |
| Ask directories newest first, as waves need them | A page that the tails don't fill then pays a round for each step, and the p99 is made of rounds |
| A node chosen by hashing caches each | About 25 more calls for each search in a large cluster, to nodes that are asked nothing else |
| The node that made each caches it | Chosen. Seals and interim merges run on the team's writers, which every search asks anyway |

A keeper answers only from its caches, and otherwise says that it can't. The coordinator then reads the directory itself, as it does for a keeper that is
down or takes over 40 ms. So a keeper needs no stand-in, and losing one costs requests but no wait. Kept directories are not merged until a team has 96.

## What each step gained

`growth` on one machine, at a load of 50-150, one run each. So only the counts can be compared.

| | input | absent word: requests | all top 20s: requests | searches of over three rounds |
|---|---|---|---|---|
| keepers cache a directory whole, if there is room | 14 GB | 1.7-3.9 | 13-16 | |
| the same | 24 GB | 10.3 | 30 | 9% |
| its words always, the rest if there is room; cached before the swap | 33 GB | 0.4 | 37 | 7% |

- The filter of an interim merge is about 62 MB, and the live team's nodes have 64 MB for the newest data. So the second row's keepers mostly had nothing. Words
  are a small part of a filter, and answer for ids, absent words and most booleans. Phrases still read three to six keys of each interim filter from the store. A node
  of full size has gigabytes of cache, and holds them whole.
- A new segment's searcher was told of it after the swap, and took 0.1-0.3 s to fetch its tables. At a seal a second, a fifth of all searches met a cold segment.
  Now the job waits for that before it swaps, which delays a seal by one round.
- A trace of the slowest searches showed a last round for snippets: a segment that has its hits' rows cached does not read their text. Those are now fetched while the
  other segments are still being searched.
- A wave used to wait for all its segments, though the first few often fill the page. Each searcher's answer now counts as it comes.
- The segment that was searched beside the directories' round is now searched only if no directory has answered at once. It cost an absent word one to three requests.

[burst-live.md](burst-live.md) has the times of all these together.

## Waves and small caches, on real traces

`burst --real --teams 1 --caches 10%stored --rest 5 --ingest-rate 0` on 1.8 GB in 11 segments, with 9 MB of caches, on a machine with a load of 80-100.

| | top-20 p99, ms |
|---|---|
| `751130b`, one run | 436 |
| keepers and two copies, before the next two rows | 479, 491 |
| a segment that has passed no longer waits for the directories of newer ones (and what else had landed by then) | 425, 411, 405 |
| segments that end together are read together, and a keeper's words give way to tables | 375, 359 |

The second row was worse than the old build, probably because kept filters pushed tables out of caches of 3 MB a node. The last row's two changes were not timed apart. Its
first came from a trace of the slow searches: the planner took each segment to overlap with at most eight others, so of eleven that ended at one moment it read three, and
then the rest. What is left is the one large segment, whose holders don't fit such a cache, and passages of boilerplate, which take up to ten rounds.

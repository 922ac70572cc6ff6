# Pages in three rounds: previews

## The problem

A round of store reads with two copies takes about 95 ms, so a top 20 within 330 ms has three. [At full size](full-size-7.md) 13% of the largest team's pages took four or more:
108 of 370 rare phrases, 57 passages, 17 booleans and 13 ids. A rare phrase took 3.4 rounds and 126 reads in the mean.

Directories take a round, and a segment two: its lists, and then its hits' rows and text. So the first wave of segments had to be right, and it was sized by a guess.
A directory says only that a segment has a phrase, and not whether once or a thousand times. A narrow wave needed a second, for five rounds. A wide one read twenty hits
in each segment and threw most away.

## Options

| Option | Verdict |
|---|---|
| Ask volumes for counts beside the directories (what was there) | It sizes the wave, but each segment still reads hits that miss the page. No phrase takes two rounds |
| Have directories hold each key's offset in its segment | Changes stored bytes, and the lists would still take their own round |
| Have pages read their rows' numbers from volumes | Saves a round only where a volume has the segment. The newest, which most pages need, have none |
| Store rows with their recipes | Fewer reads in the last round, and no round less |
| **Split a segment's two rounds, and plan between them** | Chosen. No stored byte changes |

## How it works

- A *preview* (`index/src/search/preview.rs`) does a segment's search up to its first row. It answers with a bound on the first match's start time, and the times of the likely ones, from the footer's index of rows.
- Lists are reckoned at an eighth of a visit's cost, so a wave of previews is wide. Their answers show where the page ends. Only the segments before that are read, and only up to it.
- The second call follows the same plan as the first, so it finds its lists cached. Nothing is kept for it, and any owner can answer it. A cut that proves too early costs another round, never a hit.
- The first four large segments are previewed beside the directories. A phrase with five matches in each then takes two rounds. Of the rig's rare phrases 53% are that dense, 33% are in few segments, and 13% lie between.
- A segment that is likely to have under one hit goes without a preview. So do all of a team that has only a few small ones.
- Volumes are asked only when the next 48 segments are unlikely to fill the page. A narrowed search asks one volume beside the directories, to learn its density.

Format 6, pages by trace, pages of over 64, and queries that lists can't decide go as before.

## Measured

The rig had 400 large segments on three nodes, with 4 MB/s of ingest and 900 top 20s in 60 s. The machine was shared, and a node that waits for a core counts rounds that it did not need.
So both runs were cut into stretches of 30 searches, and those in which three waited 60 ms for cores or links were left out. That kept 660 searches before and 450 after. The build after has debug assertions and no LTO, so its CPU is overstated.

| Before, and after | rounds | reads | MB | CPU, ms | median, ms |
|---|---|---|---|---|---|
| rare phrase | 3.29, **2.60** | 73, **50** | 4.5, **2.7** | 29, 25 | 270, **217** |
| boolean | 1.95, 1.92 | 31, 24 | 1.3, 1.1 | 14, 16 | 176, 190 |
| passage | 2.73, 2.74 | 69, 70 | 2.4, 3.0 | 17, 20 | 269, 262 |
| id | 2.99, 2.97 | 17, 18 | 0.5, 0.6 | 7, 9 | 230, 236 |
| common phrase | 1.21, 1.28 | 4.6, 5.7 | 0.2, 0.3 | 5, 8 | 92, **126** |
| over three rounds | 4.2%, **0.2%** | | | | |

With the stalls left in, 5.1% took over three rounds before and 6.7% after. The second run had stalls of a second, in which the store's own p99 was 285 ms.

**Reads and CPU were not halved.** About three in four of a passage's reads are of directories. A common phrase pays a little, since small segments that are cached now take two calls.

In the planner's model (`waves/tests.rs`), with 4,900 segments, a phrase takes at most three rounds at any density, and reads at most 30 hits. A narrowed one takes 2 to 4.1 in the mean, and 5 at most.
A boolean whose parts are in every segment and never together still takes 4 or 5.

## Two smaller changes

**A look in a directory ends without its slowest reads** (`directory/look.rs`). A passage reads up to twelve keys in each directory, and the first few nearly always settle it. Once half have come, and the last two
have left the same two columns or fewer, the others are dropped. That changes no count of rounds or first reads, and its gain in time was not measured apart. Fewer keys would save reads, but real passages
often have their only id in boilerplate, and each segment that is passed in vain costs more than all the keys.

**A page reads several windows of a passage at once** (`search/scout.rs`). It used to try one, and others in a further round if that had many candidates. Now the rarest finds the candidates, and the others rule rows out through the map.

| Visits to a segment with a match | first step: 1, 2, 3 rounds | second step: 1, 2, 3, 4, more | reads | KB |
|---|---|---|---|---|
| real traces, one window | 405, 111, 98 | 231, 268, 6, 34, 75 | 33.7 | 1,853 |
| windows spread over the passage | 614, 0, 0 | 237, 280, 15, 62, 20 | 30.3 | 1,540 |
| and one at each end | 614, 0, 0 | 237, 304, 13, 45, 15 | 29.6 | 1,386 |

On generated traces 61 of 1,305 visits took a further round before, and 26 now, for 13.5 reads instead of 10.9.

**Three in five real passages still take a third round in their segment.** They cross a seam, and only the recipe says where the text goes on. Reading text ahead at the other windows' places might spare some, and was not built.

## What went wrong

- A directory can answer twice, by its keeper and by a look. That put a segment in a wave twice, and 36 of 900 pages had a hit twice. The model's directories now answer twice.
- Small segments left their snippets to a round of their own, since their text is read ahead only if their rows are not cached. After a preview it always is.
- With only a guess of the rate, a boolean without matches previewed 89 segments at once. One large segment without a match now lowers the estimate at once.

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

The rig had 400 large segments on three nodes, which shared four cores of a busy machine, with 4 MB/s of ingest and 900 top 20s in 60 s. Each figure is of one run, of release builds of `a6216239` and `1d85b2c6`.
The second has other changes too, which bear on times and CPU, but hardly on rounds and reads. All answers were right.

| Before, and after | rounds | reads | MB | CPU, ms | median, ms | p99 |
|---|---|---|---|---|---|---|
| rare phrase | 3.28, **2.60** | 72, **50** | 4.3, **2.7** | 29, 25 | 275, **211** | 461, 370 |
| boolean | 2.00, 1.97 | 30, 31 | 1.3, 1.4 | 15, 18 | 181, 179 | 800, 617 |
| passage | 2.78, 2.81 | 69, 71 | 2.5, 2.8 | 17, 18 | 285, 250 | 459, 321 |
| id | 2.99, 3.00 | 17, 17 | 0.5, 0.5 | 7, 8 | 236, 222 | 349, 309 |
| common phrase | 1.15, **1.32** | 4.4, 6.0 | 0.2, 0.3 | 5, 7 | 91, **119** | 255, 320 |
| all, with absent words | 2.20, 2.12 | 33, 30 | 1.5, 1.3 | 12.6, 13.2 | 204, 189 | 451, **330** |

**Of the 900, 46 took over three rounds before, and 7 after.** The goal was 4. In two earlier runs, in which the machine stalled, it was 52 and 60: a node that waits for a core counts rounds that it did not need.

**Reads and CPU were not halved.** About three in four of a passage's reads are of directories. A common phrase pays a little, probably since small segments now take two calls.

### At full size

On `1d85b2c6` the largest team had 6,604 segments. Of its plain pages, 1 of 113 took over three rounds without ingest, and **24 of 500 beside it**, against 13% before. Two thirds of those were rare phrases,
which took 2.9 rounds, 88 reads and 22 segments in the mean, against 3.4, 126 and 12. A passage took 2.8 rounds and **135 reads, against 3.1 and 90**; its team is larger than before, and the rise was not traced.
One boolean, a word `NOT` a phrase, read 952 MB in 600 segments. The plan prices a preview by its segment's size, and not by the length of its lists.

### Narrowed pages miss their goal

The same run with a third of its searches narrowed by a status, a service, a field or `@tool`:

| `1d85b2c6` | rounds | over four | reads | their median | MB | CPU, ms |
|---|---|---|---|---|---|---|
| 300 narrowed | 2.56 | 29 | 128 | 34 | 5.6 | 50 |
| 600 plain beside them | 2.12 | 4 | 30 | 19 | 1.1 | 13 |

The median one costs under twice a plain one's reads, but the mean is four times. Fifteen make 56% of the reads, with up to 2,600 each. They overload the four cores: the run's p99 was 4.0 s, and in another run 12.9, and **ingest fell 5-7 s behind**.
Before, the p99 was 28 s, and 8 searches failed. The burst's CPU fell from 117 s to 48, much of it through volumes' exact counts in fields.

The dear ones are nearly all passages of boilerplate, or phrases of common words, that have no match under their condition. They read thousands of blocks in a few segments. The likely cause is that lists leave their rows unsure,
and each is then settled by its text. The next step is to let the first previews show that, and ask volumes before any such segment is read. Searches with a least duration have no previews yet.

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

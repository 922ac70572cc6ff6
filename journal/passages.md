# Passages, and the CPU of a page

## The problems

A pasted passage passed 7% of full segments in vain, and 40% on real traces. In a segment it could take 16 rounds. Passages that
match hid the worst: **the slow ones are those that nearly match**, which is what every vain visit is. So we also measure each
passage with one word changed, as *misses*.

Figures are from `crates/index/examples/replay.rs`, with the hottest tables cached and without the directory's round. "Real" is 1.8 GB
of coding agents' traces in one segment, with 400 searches of each kind. "Generated" is 5 GB, with 200. Counts are exact. CPU times are from
a build without inlining across units, on a machine at a load of 100, and moved by up to half between runs.

## Keys in the directory

A query's keys are now chosen once, in an order of which any start is spread over the passage. They are runs of four, since a large segment
holds most triples by chance. A prototype passed 6.8% of generated segments in vain with the old six keys, 2.4% with six spread ones and 0.46% with twelve.
That is about one in `k` squared, so a directory reads a number that grows with the cube root of its size, from 3 to 12. Cached keys go first,
and cost nothing. On real traces twelve still left 17% and all runs 3%, so a second look tiles the passage with up to 256 keys, for a third of
what the passed segments would cost. These shares were not measured again on the product.

Putting neighbouring runs in one row, by their least word, would make that one read. It was not built: the row of `the` would be huge.

## Ruling rows out together

Rows that hold a passage's window were settled in batches, at two or three rounds each. Past 1,280 such rows the search was planned again, with
guards at fixed places. Those missed any difference in between. Now the first batch's failures say *where* the passage differs, and the
six words around that place are looked up as a guard (`search/narrowing.rs`). Guards are bought from a budget of half a request for each row
that they may spare. If the candidates are few, their text is at hand, and says without a round how far each agrees.

| rounds p99 / most; mean requests, KB | before | learnt guards, and each row's own text read ahead | also a last batch that takes all of a short rest |
|---|---|---|---|
| real passages | 4 / 7; 41, 454 | 5 / 5; 34, 359 | 4 / 5; 37, 384 |
| real misses | 14 / 14; 175, 1,877 | 4 / 6; 33, 347 | 4 / 6; 34, 361 |
| generated passages | 3 / 4; 10, 224 | 3 / 4; 9, 174 | the same |
| generated misses | 16 / 16; 126, 1,803 | 3 / 4; 9, 168 | the same |

A miss took 17-20 ms of CPU on real traces and 5-7 on generated ones, and takes 1-2.

**Tried in vain:** a window of six words (one generated passage fewer over two rounds, 14 real ones more), no guards in the first round
(10 real ones more), guards of three words, and reading long lists sooner or never. We had taken late lists for a wrong guess at a short list's length.
In all seven cases the window was a template that really stands in hundreds of places.

A third of real passages still take a third round, for text beyond a seam that only the recipe names.

## Holders

Most of a page's CPU went to the holders of candidates that it never used.

| mean CPU, µs | generated boolean | real boolean | generated common phrase | real common phrase |
|---|---|---|---|---|
| before | 4,700-6,700 | 3,200-3,600 | 1,800-2,400 | 2,700-3,800 |
| a phrase that costs over four times the cheapest snippet is taken from its set | 3,200 | 4,400 | | |
| also holders only for as many rows as fill the page | 1,300-2,000 | 1,800-2,600 | 900 | 1,400-1,900 |

The first change shows no gain in CPU on real traces. On generated ones it took the slowest booleans from six rounds to three. Its price is a common word's
snippet beside a rare one's. The floor is about 500 µs; what is left is mostly decompressing text and holders.

**The second change was wrong at first.** Each of its steps took a round when the holders were not cached, so a cold boolean took up to 10 rounds. It now
applies only to cached holders. When those must be read, the row origins that they reach come with them: a cold search takes four rounds where it took five, for
about 200 KB more. Caching the row origins whole does that too, but every miss in memory would then read 400 KB from the disk.

A segment with over 64 MiB of text always reads its hits' text ahead. In the prototype that took a round from 0.2% of searches, and did not move the p99 by itself.

## Whole clusters

These have every change of the release up to then, and all answers were checked.

| top-20 p99, ms | `751130b` | now |
|---|---|---|
| `burst --size 2GB --segments 3000 --rest 8 --lead-in 1 --window 6`, 16 cores of a quiet machine, alternately | 409, 390, 401 | 273, 260, 272 |
| its CPU-seconds, ingest included | 91, 87, 91 | 98, 88, 88 |
| `burst --real FOLDER --teams 1 --caches 10%stored --rest 5 --ingest-rate 0`, a busy machine | 436, in 3 segments | 479 and 489 before the mending of holders above, and 491 after it, in 6 segments |
| the same with `30%stored` | | 322 |

**With a tenth cached, real traces did not get faster.** A top 20 took a median of four rounds, and passages up to nine. That is 3 MB on each node. The likely cause is that
footers, holders and the kept filters don't all fit, since with three times the room the median is two; evictions were not counted. Two further runs side by side, one compacted with
a tenth and one with three tenths, had p99s of 1,924 and 1,097 at a load of over 100, with many searches sent twice. The cause was not established.

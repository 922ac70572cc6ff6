# Measuring growth

The burst met its goal on 30 GB, and the job has 400 TB. Latency can't tell whether it would there: in release 0.1.0 the top-20 p99 was 376 ms on 20 GB
and 391 ms on 200 GB, while a rare phrase read four times the bytes. So `growth` measures cost, at two sizes.

## Whose figures

A reply's `stats` are free, and belong to one search. But its `cpu_ms` is rounded down, and leaves out sockets and caches:

| ms of CPU on 200 GB | reported | the processes, less their idle use |
|---|---|---|
| an absent word | 0.7 | 3.8 |
| a rare phrase | 23 | 36 |
| a count of a common phrase | 258 | 270 |

A design that made more and smaller reads would look better than it is. The store's counters and the processes' CPU time miss nothing, but can't
tell searches apart. So the kinds take turns, 25 searches at a time. One long turn for each kind would have let it fill the caches.

## From 200 GB to 20 TB

The mean search of the burst is a hundred times further out than the largest size. Two points fit a straight line and a constant ratio equally well:

| 0.1.0's burst at 400 TB: requests, GB, CPU-seconds | straight line | constant ratio |
|---|---|---|
| top 20s | 501,000; 54; 415 | 32,000; 8; 76 |
| counts | 124,000; 21; 709 | 10,000; 8; 624 |

A count reads every segment that matches, so its line is right, and its ratio is held down by what every search pays. A top 20 stops when its page is
full, so the line overstates it. It also multiplies noise: one request more in each mean at 200 GB adds 61,000 to the burst. The total therefore takes
top 20s by ratio and counts by line, and all four are printed. The ratio flatters a top 20 that never fills its page, such as an absent word or a near miss. Only a third size or a
simulation can settle that.

## Time

Three nodes on a shared machine took 550 s to load 200 GB, 324 s to compact it and 72 s for 2,060 searches. The oracle's scan took another 335 s.
Checking a sample of the answers would have saved little, since the scan reads all the text for any number of them. But the corpus and the searches follow from seeds,
and a search has only one right answer, so digests of the answers that passed are kept. Snippets may rightly differ between builds, and are checked each time
against the hits' own spans.

## What it showed

The same command on 200 GB, before and after [rare-phrases.md](rare-phrases.md), [counts.md](counts.md), [tables.md](tables.md) and
[planner.md](planner.md). Release 0.1.0's figures are from a busy machine, so its CPU is overstated. On the quiet one its run stopped at 20 GB,
where the oracle, with the newer matching rules, rejected one of its answers.

| requests / bytes / CPU, for ten times the data | 0.1.0 | `03cb075` |
|---|---|---|
| rare phrase | 2.0 / 4.0 / 3.9 | 1.4 / 2.1 / 1.8 |
| passage | 2.0 / 3.3 / 2.3 | 1.5 / 3.2 / 1.8 |
| 7-12 common words | 3.1 / 6.7 / 5.8 | 1.5 / 2.8 / 1.9 |
| near miss | 2.8 / 4.6 / 5.8 | 1.1 / 1.8 / 1.5 |
| a count, for each TB: requests, MB, CPU-seconds | 124 / 31.8 / 1.11 | 100 / 8.6 / 0.15 |
| the burst at 400 TB: requests, GB, CPU-seconds | 156,000 / 29.5 / 784 | 119,000 / 8.5 / 129 |

One pair of runs was on the quiet machine for both, with caches of 0.05% of the input. A count of a common phrase fell from 87 MB and 489 ms of CPU
to 9 MB and 31 ms, a rare phrase's top 20 from 23 MB to 2.6, and the burst's p99 from 1,017 ms to 723. An id got worse there, from 0.9 MB to 2.1.

- **Latency with ample caches hardly moved**, from 391 ms to 374. It is three rounds of the store's slowest reads either way.
- **Passages gained least.** Their bytes still triple, and we have not found which reads grow.
- **The two extrapolations still disagree**, by 16 times in the top 20s' requests. That is the largest doubt about 400 TB, and a third size of
  2 TB is the way to end it.
- **Tiny segments got dearer.** On 3,000 of them a burst and its ingest take 46-54 CPU-seconds where 0.1.0 takes 39-43, at the same requests and
  top-20 latency. A histogram of every span takes twice the CPU. We measured both last, and have profiled neither. The suspects are the checks and
  claims that each visit to a segment now makes, the compressed holders, and the longer keys that each seal builds.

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

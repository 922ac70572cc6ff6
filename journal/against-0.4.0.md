# Release 0.5.0 against 0.4.0, Quickwit and ClickHouse

**At 5 TB the burst is quicker, for a quarter of the reads and CPU. On small teams with small caches it is slower than in 0.4.0:** on real traces the top 20s' p99 rose from 391 ms to 671, and the cause was not found.
Of 41 questions, 13 take more CPU than in ClickHouse, where 36 did. The goal for filters, fields, measures and `TRACE` was none, so it is missed. [Ingest](ingest-7.md) is apart.

## The bursts

`d4c2273b` (0.4.0) and `0afcf243` ran in turn, 0.4.0 first, three times each and without a warm-up, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. Each used its own release build, rig and harness.

```sh
tidewrack-rig build rig --size 20GB --segments 4 --agents 4000 --needles 2 --searches 1200 \
    --nodes 3 --memory-limit 8GiB --disk-cache 0 --up-arg=--replicas=1
# Each run:
tidewrack-rig burst rig --size 5TB --nodes 12 --node-cores 0-23 --load-cores 24-31 --memory-limit 12GiB \
    --ingest-rate 100MB --memory-cache 4.6GB --disk-cache 0 --bursts 4 --rest 60
# Then these two side by side, on ports of their own:
burst="tidewrack-harness burst --caches 10%stored --rest 5 --ingest-rate 0 --lead-in 1"
taskset -c 0-7 $burst --real FOLDER --node-cores 0-4 --store-cores 5-6 --load-cores 7
taskset -c 16-31 $burst --size 2GB --seed 7 --node-cores 16-28 --store-cores 29-30 --load-cores 31
```

**The host was not even.** The machine's cores waited for it for 2 / 209 / 2 s in the runs of 0.4.0, and 228 / 65 / 38 s in those of 0.5.0. That raises times and CPU, but hardly reads.
All 24,966 answers were checked. None was wrong, and no search failed.

### The rig at 5 TB

A run is four bursts of one team: 504 top 20s and 56 counts, so the counts' p99 is their slowest.

| Runs 1 / 2 / 3 | 0.4.0 | 0.5.0 | Ratio of medians |
|---|---|---|---|
| Top 20: median, ms | 202 / 199 / 113 | 134 / 106 / 105 | 0.53 |
| Its p99 (goal 330) | **970 / 1,359 / 401** | **336** / 287 / 287 | 0.30 |
| Its mean requests | 43 / 43 / 41 | 25 / 25 / 25 | 0.58 |
| Its mean reported CPU-ms | 9.4 / 10.3 / 7.4 | 13.5 / 11.2 / 10.4 | **1.19** |
| Count: median, ms | 344 / 322 / 266 | 257 / 238 / 234 | 0.74 |
| Its p99 (goal 600) | **1,535 / 2,287 / 1,067** | 554 / 563 / 379 | 0.36 |
| Its mean requests | 1,406 / 1,452 / 1,407 | 76 / 77 / 77 | 0.05 |
| Its mean reported CPU-ms | 384 / 378 / 303 | 72 / 64 / 60 | 0.17 |
| A burst's reads, with second copies | 31,854 / 32,457 / 31,806 | 7,641 / 7,586 / 7,598 | 0.24 |
| Its MB | 1,702 / 1,896 / 1,801 | 249 / 233 / 234 | 0.13 |
| Its CPU-seconds | 12.9 / 11.8 / 9.9 | 3.8 / 2.7 / 2.7 | 0.23 |
| Refusals | 37 / 58 / 0 | 0 / 0 / 0 | |
| Acknowledgments' p99, ms (goal 150) | **679 / 485 / 191** | **218** / 126 / 112 | 0.26 |
| GB in the caches | 52 / 52 / 52 | 7.7 / 7.7 / 7.7 | 0.15 |

- **The segments are small:** 3.3-5.5 GB of input, where full ones have about 13. So 5 TB is 1,231 segments for 0.4.0 and 1,122 for 0.5.0, nearly three times too many. That makes counts dearer, above all without volumes.
- Each rig cut its own segments and drew its own searches from the same corpus.
- The nodes of 0.5.0 were idle after 28 s and 7 GB. Those of 0.4.0 had read 34-37 GB when the 60 s ended, and may not have finished. Its best run may therefore be the fairest: against that, the p99s are 0.72 and 0.52.

### Forty small teams

A run is three bursts of 600, without ingest, on a new cluster of three nodes.

| Runs 1 / 2 / 3 | 0.4.0 | 0.5.0 | Ratio of medians |
|---|---|---|---|
| *139 MB of real traces* | | | |
| Top 20: median, ms | 197 / 187 / 187 | 203 / 181 / 194 | 1.04 |
| Its p99 (goal 330) | **428 / 362 / 391** | **596 / 671 / 794** | **1.72** |
| Its slowest | 521 / 496 / 513 | 1,416 / 1,484 / 1,381 | **2.76** |
| Counts' p99 (goal 600) | 471 / 358 / 388 | **711 / 794 / 952** | **2.05** |
| A burst's reads | 6,405 / 5,620 / 6,448 | 7,338 / 7,811 / 8,328 | **1.22** |
| Its MB | 194 / 163 / 188 | 210 / 227 / 232 | **1.20** |
| Its CPU-seconds | 3.0 / 3.7 / 2.7 | 5.3 / 4.3 / 4.7 | **1.58** |
| *2 GB of generated traces* | | | |
| Top 20: median, ms | 147 / 148 / 146 | 161 / 149 / 160 | 1.09 |
| Its p99 | 286 / 282 / 287 | **371** / 303 / **337** | **1.18** |
| Its slowest | 405 / 330 / 410 | 531 / 558 / 460 | **1.31** |
| Counts' p99 | 301 / 282 / 309 | 399 / 442 / 458 | **1.47** |
| A burst's reads | 12,665 / 9,381 / 6,745 | 12,838 / 12,778 / 13,675 | **1.37** |
| Its MB | 367 / 264 / 186 | 367 / 361 / 407 | **1.39** |
| Its CPU-seconds | 5.6 / 4.8 / 3.8 | 8.5 / 5.8 / 7.7 | **1.59** |

The generated loads ended in different shapes. The largest team had 9 / 8 / 2 segments with 0.4.0, and 9 / 9 / 10 with 0.5.0. In the first runs, which agree in that, the reads are equal.

### The loss on real traces

It is not the host's doing, since it shows in the rounds. These are single runs of 1,200 searches on two cores of a busy machine, with `burst --real FOLDER --rest 3 --ingest-rate 0 --lead-in 1 --bursts 2 --window 8 --samples FILE`.

| | Caches | Top-20 p99, ms | Passages' rounds: mean; most | Others' rounds: mean; most |
|---|---|---|---|---|
| 0.4.0 | `10%stored` | 319 | 3.2; 6 | 2.7; 5 |
| `372ccfbf` | `10%stored` | 898 | 8.0; 23 | 4.3; 12 |
| `f9f926c2` | `10%stored` | 850 | 6.5; 23 | 3.5; 9 |
| `f9f926c2` | the default, which holds it all | 179 | 0.5; 3 | 0.3; 2 |

The 14 slowest of `f9f926c2` were passages of the two largest teams. Each took 12-23 rounds, nearly all of its time in the stage `segments`, waiting for the store. A tenth of this corpus is only 0.5 MB of cache for a node.
Which reads follow each other was not traced, and larger real corpora were not tried.

## Quickwit

**It was not run again,** since it had to be built from source and there was no time. [Its figures](against-quickwit.md) are of another day and other cores, with the same corpora, store and numbers of cores.

| | 2 GB generated: 0.5.0 | Quickwit 0.9.0 | Real: 0.5.0 | Quickwit |
|---|---|---|---|---|
| Top-20 median, ms | 149-161 | 275-279 | 181-203 | 254-263 |
| Its p99 | 303-371 | 549-579 | **596-794** | 520-551 |
| A burst's reads | 12,800-13,700 | 27,600 | 7,300-8,300 | 16,100 |

So the goal of twice as good is missed on both, and on the real traces the p99 is now worse than Quickwit's was.

## ClickHouse

A release build of `f9f926c2`, as three nodes, and ClickHouse 26.12, embedded as chDB, held the same 3.9 GB of real traces: 406,759 spans, with tokens, a cost, a user, a request id and an environment added.
ClickHouse had one part, a JSON column for attributes and a text index with positions. Tidewrack stored 236 MB in three segments for 62 CPU-seconds, and ClickHouse 239 MB and 764 of index for 99.
They took turns on four cores of a machine with a load of 30-150, so only CPU time is compared, and ratios between about 0.7 and 1.5 decide nothing. The script is not in this repository.

**A first measurement was wrong.** It repeated each search for 0.25 s, as it had for 0.4.0. But nodes now [keep a scan's results](work-done-once.md) for a minute, so card numbers seemed to take 6 ms, where they take 770.
The table is therefore of three passes after a first, with each question asked once in a pass and over 65 s between passes. A single ask also costs more than one in a tight loop. The last column has the first measurement, which is what a repeated search costs.

| CPU-ms | Tidewrack: passes 1 / 2 / 3 | ClickHouse | Ratio of medians | That of 0.4.0, on another day | Repeated: Tidewrack; ClickHouse |
|---|---|---|---|---|---|
| column: tokens by model | 93 / 88 / 66 | 24 / 42 / 26 | **3.44** | 55 | 37; 24 |
| column: p95 time by tool | 47 / 47 / 42 | 32 / 59 / 36 | **1.29** | 0.93 | 22; 44 |
| words: a phrase, counted | 7 / 8 / 6 | 9 / 18 / 15 | 0.45 | 0.29 | 6; 18 |
| words: a prefix | 5 / 7 / 4 | 564 / 707 / 578 | 0.009 | 0.009 | 4; 990 |
| attribute: count by 3 values | 7 / 11 / 7 | 19 / 24 / 20 | 0.35 | 27 | 5; 27 |
| attribute: count by user | 17 / 19 / 16 | 21 / 32 / 21 | 0.79 | 56 | 8; 37 |
| attribute: by user, with a word | 6 / 6 / 5 | 28 / 44 / 27 | 0.22 | 4.77 | 6; 39 |
| attribute: cost by model† | 55 / 56 / 43 | 57 / 32 / 26 | **1.76** | 66 | 62; 52 |
| attribute: p95 cost by user | 71 / 61 / 33 | 70 / 82 / 63 | 0.88 | 18 | 28; 157 |
| attribute: cost, with a phrase | 9 / 10 / 7 | 30 / 28 / 30 | 0.32 | 1.57 | 14; 70 |
| attribute: equals, counted | 8 / 7 / 7 | 14 / 14 / 21 | 0.52 | 13 | 6; 26 |
| attribute: cost over, counted | 14 / 12 / 11 | 15 / 20 / 17 | 0.68 | 1.64 | 5; 25 |
| attribute: users by model† | 65 / 59 / 44 | 29 / 40 / 31 | **1.89** | 54 | 44; 62 |
| attribute: list the sessions | 58 / 72 / 60 | 47 / 39 / 37 | **1.54** | 29 | 30; 84 |
| attribute: distinct ids | 56 / 56 / 58 | 32 / 38 / 31 | **1.73** | 87 | 35; 56 |
| trace: traces by model† | 53 / 55 / 44 | 27 / 33 / 30 | **1.76** | 39 | 64; 53 |
| trace: traces with a word | 5 / 6 / 5 | 16 / 20 / 16 | 0.33 | 0.44 | 4; 21 |
| trace: a and b | 38 / 34 / 26 | 36 / 45 / 40 | 0.86 | 2.36 | 52; 81 |
| trace: runs without a tool | 31 / 30 / 22 | 31 / 38 / 33 | 0.88 | 0.70 | 30; 72 |
| trace: a THEN b† | 81 / 75 / 43 | 51 / 68 / 97 | **1.11** | 1.66 | 39; 84 |
| trace: tools by its model† | 394 / 388 / 288 | 70 / 88 / 66 | **5.54** | 30 | 222; 106 |
| order: 20 with most tokens† | 76 / 75 / 65 | 67 / 37 / 29 | **2.02** | 40 | 70; 41 |
| order: 20 dearest traces | 51 / 49 / 43 | 36 / 42 / 33 | **1.34** | 22 | 24; 64 |
| order: 20 slowest traces | 36 / 42 / 37 | 19 / 14 / 13 | **2.64** | 7.12 | 25; 24 |
| json: an argument over 1000 | 19 / 22 / 22 | 51 / 51 / 42 | 0.43 | 3.67 | 8; 72 |
| json: count by an argument | 18 / 16 / 14 | 44 / 40 / 36 | 0.41 | 4.17 | 15; 83 |
| json: by a member of the request | 2,366 / 2,660 / 1,781 | 738 / 706 / 568 | **3.35** | 5.13 | 8; 971 |
| substring: rare | 21 / 24 / 14 | 92 / 79 / 121 | 0.23 | 211 | 5; 129 |
| substring: rare, newest 20 | 46 / 54 / 41 | 85 / 82 / 118 | 0.55 | 246 | 4; 132 |
| substring: absent | 20 / 21 / 13 | 71 / 70 / 114 | 0.29 | 330 | 5; 86 |
| substring: common, any case | 33 / 42 / 25 | 2,785 / 3,034 / 2,522 | 0.01 | 4.39 | 7; 3,442 |
| substring: part of an id | 82 / 62 / 50 | 99 / 155 / 119 | 0.52 | 222 | 4; 110 |
| substring: part of a path | 72 / 67 / 51 | 1,348 / 1,548 / 827 | 0.05 | 3.54 | 6; 2,146 |
| substring: a suffix | 46 / 53 / 34 | 3,838 / 4,132 / 3,152 | 0.01 | 7.60 | 4; 5,651 |
| substring: a word in capitals‡ | 127 / 160 / 110 | 1,299 / 1,365 / 1,168 | 0.10 | 12 | 7; 2,034 |
| pattern: secrets | 363 / 465 / 320 | 8,969 / 9,454 / 7,357 | 0.04 | 6.55 | 8; 10,809 |
| pattern: card numbers | 773 / 944 / 656 | 6,598 / 7,871 / 7,882 | 0.10 | 8.23 | 6; 8,894 |
| pattern: cards, newest 20 | 534 / 576 / 432 | 869 / 1,107 / 1,090 | 0.49 | 1.57 | 11; 1,343 |
| pattern: 16 digits | 487 / 603 / 428 | 5,068 / 6,349 / 6,309 | 0.08 | 9.25 | 6; 7,385 |
| pattern: mail addresses | 764 / 1,017 / 736 | 6,704 / 6,593 / 6,372 | 0.12 | 5.66 | 5; 8,227 |
| pattern: flags in outputs | 112 / 180 / 96 | 220 / 275 / 236 | 0.47 | 29 | 9; 342 |

† Its `stats` show work that it took over, though no search was repeated within the minute. Alone it may cost more.

‡ The only answer that differs: 24,901 against 22,259 for `\bTODO\b`, just as with 0.4.0. ClickHouse's copy of the text keeps nested escapes such as `\nTODO`.

Five of the six patterns made 60-121 reads of the store in the pass that was looked at, so they were not wholly warm.

These are cold, with the nodes restarted before each of three runs and ClickHouse on the same kind of store. Each cell has the median seconds, and the last run's requests and MB.

| | 0.5.0 | Its rounds | ClickHouse | 0.4.0, on another day |
|---|---|---|---|---|
| A phrase, counted | 0.3; 11; 1.4 | 3 | 3.5; 81; 183 | 0.3; 18; 2.6 |
| Tokens by model | **1.1; 82; 16.7** | 9 | 0.2; 44; 1.5 | 1.0; 81; 3.0 |
| A count by user | 0.2; 13; 0.8 | 2 | 0.5; 35; 0.6 | 2.9; 893; 71 |
| Distinct ids | 0.2; 8; 3.1 | 2 | 0.5; 35; 4.4 | 3.5; 187; 68 |
| A rare substring | 0.3; 11; 4.7 | 3 | 1.2; 233; 130 | 20; 1,726; 95 |
| Card numbers | 1.1; 105; 64 | 9 | 3.0; 553; 187 | 39; 1,665; 89 |

## What stands between these and the limit

- **At 5 TB, the store's rounds.** A read takes 30-100 ms. Ids take 3.0 rounds on average, rare phrases 2.5 and passages 2.3, and their p99s were 275-336 ms in the last two runs. Top 20s waited under 1 ms for their turns on average, so more cores would not help.
- **On small real teams, the rounds that were added since 0.4.0.** Taking those back would give 360-430 ms, which still misses the goal.
- **Against ClickHouse, measures by model or by trace.** All five questions that group by model take 1.8-5.5 times its CPU, and the three rankings of traces 1.3-2.6 times. A member of a whole request's JSON takes 3.4 times. None was profiled here.

# The main job at its full size, in format 7

## The question

[The last run](full-size.md) had a p99 of 2 s, with counts that read 12-23 GB, a door that refused pages, and full nodes. Since then counts go through volumes, each endpoint of the store has its own limit,
weights are cut less readily, and writes send fewer bytes. Is the top 20s' p99 now under 1 s, what does a burst add, and what is in the way of 330 ms? Do narrowed searches keep up, and should ingest run on fewer nodes?
One machine has neither the tunnels nor a hundred nodes' homes, so this takes the full size.

## The answer

**The p99 is 1.26 s over three bursts, so it is not yet under 1 s.** Every search was answered, all 3,600 answers were right, no span was lost, and ingest kept its rate. The limit is 0.28 s.

| | Goal | Format 6 | Early run | Last run | Ingest on few |
|---|---|---|---|---|---|
| Top 20s' p99 in each burst, s | 0.33 | 2.0, 5.9, 8.2 | 3.9, 2.1, 1.6 | **1.55, 1.16, 0.74** | 0.88, 1.62, 1.12 |
| Pooled | | 6.5 | 3.2 | **1.26** | 1.36 |
| Without counts | | 1.8 | 0.82 | 0.55 | |
| With a third narrowed | 1.5 times the plain | | 20, and 11 failed | **5.6** | |
| Counts: median; slowest, s | 0.6 | 3.1; over 30 | 1.5; 17 | 0.61; **8.6** | 0.65; 9.4 |
| A burst adds: CPU-s | 25 | 342-568 | 77-217 | **74-126** | |
| Thousand reads | 50 | 333-413 | 83-251 | 49-**82** | |
| GB | 2 | 17-26 | 2.6-9.6 | 1.6-**3.8** | |
| Acknowledgments' p99 in the first 10 s; then until a burst, s | 0.15 | 5-14; 0.5 | 4.5; 0.5-4.7 | **5.0; 0.3-0.85** | 3.3; 0.25-11.7 |

Each column is one run. Only the last two shared their machines and rig. The early run's hosts withheld two to three times as much CPU as the last's, so part of that gain is the machines'.
The p99 falls from burst to burst in both, so a cluster that has only just begun to ingest and to be searched is the worst case. The three runs took 171 core-hours.

### What stands in the way

1. **Counts still double the pages' p99,** from 0.55 s. They take 33-49 CPU-s a burst, where the index alone would take 3. A few booleans and passages are most of that: one took 28,673 reads and 26 CPU-s.
   Volumes left under 200 of 80,000 segments to be counted alone, so that work is inside the volumes' counts. Those touch 25-33 million cached pages a burst, and half a million to a million of them on disk.
2. **The tables don't fit in memory.** A node's plan is 4.4 GB, which is 0.11% of the input, and its memory holds 3.3.
3. **Pages wait for slow and full nodes.** The slowest 3% of the first two bursts spent 280 ms on the way to their coordinator, 240-430 on hedges and retries, and 200-560 waiting for the CPU. A page of the largest team still calls 25 nodes or more.
4. **Ingest is no cheaper.** It takes 0.51 of a node's two cores and its tunnel 0.34. That is 36 CPU-ms a MB, of which 15 are in no team's turn. Between zones it sends 0.42 bytes for each byte.
5. **Rounds.** Even without counts, the slowest pages take four, and 360 ms in the store.
6. **A slow store machine still shows.** One had a round trip of 141 ms in the burst without ingest, whose p99 was 1.7 s where the early run's was 0.62. Nothing was refused for it.
7. **Narrowed searches with few matches** still pass many segments: that burst added 341 CPU-s and 14 GB.

### Ingest on few nodes

It was run straight after, with 85 s before the first burst in place of 65, since the nodes for ingest take 45 s to be listed. Its p99 is the same within the noise. Its acknowledgments were quicker once it had settled, at 250-350 ms, but took 10-12 s for 20 s while it did.
So ingest stays on all nodes, and the switch stays off. Neither way was run with a node killed.

## The last run

It is of `a6216239`, on 100 nodes of two cores and 8 GiB, 12 stores and 22 load machines, all virtual and with tunnelled links. The history was 399 TB addressed, in 53,567 segments. The largest team had 7,260, in 113 volumes and 28 single columns.
The rig's segments were written by `3e18bbed`, whose filters lack span ids, and their columns by the run's own commit. [The rig's pages are kinder](rig-volumes.md) than a real load's by 12% of their requests.
All 929 lanes held their 4,495,719 acknowledged spans. The peak memory was 4,741 MiB of 6,408. Filling the caches read 451 GB in 164 s.

### How long it took

Times are in ms. The limit of the p99 is 270-280 ms: three rounds of reads at 30-100 ms, with two copies of each. A burst is sent over 3 s.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 276 | 1724 | 735 | 6243 | 0 | 0 | 2.1 | 3.1 | 7.1 |
| burst 2: 600 | 343 | 1551 | 958 | 8603 | 0 | 7 | 2.1 | 3.3 | 9.5 |
| burst 3: 600 | 290 | 1156 | 476 | 7705 | 0 | 5 | 1.7 | 3.3 | 9.6 |
| burst 4: 600 | 277 | 736 | 600 | 2357 | 0 | 0 | 1.8 | 3.1 | 4.5 |
| burst 5: 600, no counts | 224 | 552 |  |  | 0 | 0 | 1.7 | 2.9 | 3.7 |
| burst 6: 600, narrowed | 458 | 5596 | 1003 | 13310 | 0 | 43 | 2.1 | 3.8 | 16.6 |
| **3 bursts of 600** | 304 | 1263 | 614 | 8603 | 0 | 12 | 2.1 | 3.3 | 9.6 |

### What the machines did, up to the 90%

These are cores of the median node's two. *Sending* is all that was busy outside the node's process. *Store* is the slowest store's round trip, in ms.

| when | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle at the 10% | store | least idle: store |
|---|---|---|---|---|---|---|---|---|---|
| at rest | 0.04 | 0.06 | 0.02 | 1.92 | 0 | 0 | 1.70 | node10 9 | 5.40 |
| burst 1 | 0.21 | 0.23 | 0.04 | 1.50 | 1 | 11 | 1.00 | node10 141 | 1.58 |
| ingest, 0-32 s | 0.53 | 0.35 | 0.08 | 0.99 | 5 | 18 | 0.69 | node12 7 | 4.98 |
| ingest, 32-65 s | 0.51 | 0.34 | 0.05 | 1.04 | 7 | 17 | 0.63 | node3 8 | 4.45 |
| burst 2 | 0.85 | 0.45 | 0.10 | 0.53 | 11 | 27 | 0.16 | node12 9 | 3.45 |
| burst 3 | 0.75 | 0.43 | 0.07 | 0.66 | 16 | 24 | 0.21 | node12 13 | 2.54 |
| burst 4 | 0.74 | 0.42 | 0.10 | 0.63 | 13 | 25 | 0.17 | node12 19 | 2.22 |
| burst 5 | 0.60 | 0.41 | 0.05 | 0.87 | 8 | 24 | 0.27 | node12 11 | 2.56 |
| burst 6 | 0.89 | 0.47 | 0.19 | 0.33 | 12 | 31 | 0.12 | node12 12 | 2.32 |

### Why the last ones were last

These are means in ms of the slowest 3%. With *client*, the stages up to *other* add up to *all*, and so do the four waits from *store* to *cpu*. Teams are named by rank, from 0.

| searches | all | client | routing | barrier | tails | direct. | segments | other | store | transit | retries | cpu | nodes | tries | rounds | kinds | teams |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1, top 20s | 1708 | 492 | 114 | 7 | 0 | 152 | 932 | 5 | 974 | 29 | 142 | 72 | 7 | 2.1 | 2.9 | rare-phrase ×9, passage ×5, boolean ×1 | 0 ×7, 15 ×3, 33 ×2 |
| burst 2, top 20s | 1425 | 257 | 281 | 56 | 297 | 55 | 253 | 210 | 136 | 232 | 236 | 564 | 16 | 2.0 | 2.8 | boolean ×5, passage ×5, absent ×2 | 1 ×8, 0 ×2, 28 ×2 |
| burst 3, top 20s | 1131 | 76 | 277 | 11 | 37 | 80 | 616 | 26 | 268 | 158 | 425 | 203 | 26 | 1.6 | 3.7 | rare-phrase ×7, passage ×4, boolean ×3 | 1 ×6, 0 ×5, 2 ×1 |
| burst 4, top 20s | 713 | 47 | 94 | 12 | 0 | 66 | 460 | 34 | 344 | 115 | 72 | 135 | 15 | 1.0 | 3.7 | rare-phrase ×7, id ×4, passage ×4 | 1 ×4, 0 ×2, 3 ×2 |
| burst 5, top 20s | 555 | 18 | 34 | 3 | 0 | 106 | 374 | 17 | 363 | 75 | 25 | 74 | 17 | 1.0 | 3.9 | passage ×7, rare-phrase ×5, id ×4 | 4 ×9, 0 ×5, 1 ×1 |
| burst 6, top 20s | 4788 | 2433 | 145 | 77 | 78 | 23 | 1880 | 50 | 828 | 360 | 225 | 943 | 29 | 4.1 | 6.8 | by service ×6, by status ×5, by field ×3 | 0 ×3, 1 ×3, 17 ×3 |
| burst 1, counts | 4678 | 18 | 3 | 2 | 0 | 563 | 4078 | 13 | 4459 | 15 | 0 | 186 | 41 | 1.5 | 8.0 | passage ×2 | 1 ×2 |
| burst 2, counts | 7857 | 3235 | 1 | 18 | 0 | 101 | 4483 | 19 | 3113 | 30 | 0 | 1479 | 81 | 2.5 | 3.0 | boolean ×1, common-phrase ×1 | 0 ×2 |
| burst 3, counts | 7065 | 6442 | 2 | 39 | 16 | 201 | 350 | 16 | 459 | 130 | 0 | 34 | 82 | 3.0 | 4.0 | passage ×1, rare-phrase ×1 | 0 ×2 |
| burst 4, counts | 2353 | 59 | 25 | 15 | 0 | 921 | 1320 | 14 | 1812 | 129 | 0 | 353 | 11 | 1.0 | 3.5 | boolean ×1, passage ×1 | 1 ×1, 29 ×1 |
| burst 6, counts | 12774 | 10793 | 1 | 91 | 0 | 106 | 1754 | 28 | 173 | 97 | 0 | 1710 | 82 | 4.0 | 3.5 | by service ×1, rare-phrase ×1 | 0 ×2 |

### What each burst added

This is by the nodes' counters, less their rate in the 5 s before. So a figure can be negative. *In all* leaves out seals, merges and the reads of second copies.

| burst | s | in all: CPU-s | reads | GB | noise, CPU-s | pages: CPU-s | reads | GB | scans: CPU-s | reads | GB | second copies | GB | tail replays |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 8 | 76.5 | 67598 | 3.22 | 1.6 | 22.3 | 37892 | 1.24 | 24.8 | 29620 | 2.02 | 38633 | 1.04 | 0 |
| burst 2: 600 | 10 | 103.2 | 82048 | 3.79 | 15.5 | 26.2 | 43061 | 1.55 | 48.7 | 40539 | 2.39 | 39214 | 1.20 | 104 |
| burst 3: 600 | 10 | 126.1 | 68043 | 2.50 | 29.8 | 22.0 | 35812 | 1.15 | 49.3 | 31174 | 1.17 | 34292 | 0.92 | 42 |
| burst 4: 600 | 5 | 73.7 | 48542 | 1.59 | 7.2 | 19.1 | 33759 | 1.03 | 33.0 | 15879 | 0.97 | 32772 | 0.94 | 26 |
| burst 5: 600, no counts | 4 | 18.5 | 24275 | 0.35 | 6.7 | 18.3 | 32032 | 0.98 | -2.7 | -7066 | -0.44 | 31403 | 0.78 | 8 |
| burst 6: 600, narrowed | 17 | 341.4 | 169798 | 13.61 | 33.2 | 106.4 | 106375 | 6.46 | 141.8 | 61365 | 7.26 | 69626 | 4.05 | 163 |

### What each kind cost

These are the answers' own figures, as means. The MB include second copies.

| bursts | kind | searches | median ms | p99 | first reads | MB | CPU ms | segments | rounds | nodes | most: first reads | MB | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 600 | absent | 270 | 149 | 1130 | 8 | 0.43 | 7.5 | 0 | 1.1 | 11.4 | 168 | 68 | 116 |
| 600 | boolean | 270 | 222 | 1487 | 35 | 1.63 | 26.2 | 3 | 1.2 | 12.7 | 505 | 35 | 256 |
| 600 | common-phrase | 270 | 115 | 1150 | 9 | 0.26 | 14.7 | 1 | 0.5 | 12.0 | 118 | 9 | 74 |
| 600 | id | 270 | 333 | 1157 | 20 | 0.66 | 12.4 | 1 | 3.0 | 12.4 | 57 | 3 | 66 |
| 600 | passage | 270 | 379 | 1241 | 90 | 4.29 | 38.9 | 6 | 3.1 | 13.0 | 533 | 156 | 481 |
| 600 | rare-phrase | 270 | 419 | 1462 | 126 | 6.79 | 62.1 | 12 | 3.4 | 17.4 | 833 | 52 | 247 |
| 600 | absent, counted | 30 | 219 | 1745 | 8 | 0.11 | 13.0 | 0 | 1.2 | 13.3 | 22 | 0 | 28 |
| 600 | boolean, counted | 30 | 1013 | 8603 | 1912 | 84.82 | 2838.2 | 3375 | 3.0 | 40.6 | 28673 | 587 | 25745 |
| 600 | common-phrase, counted | 30 | 754 | 7112 | 348 | 9.29 | 534.9 | 2864 | 2.8 | 34.2 | 7053 | 116 | 8984 |
| 600 | id, counted | 30 | 402 | 2475 | 25 | 0.62 | 18.9 | 1 | 3.0 | 12.1 | 50 | 1 | 30 |
| 600 | passage, counted | 30 | 986 | 7705 | 849 | 20.95 | 342.7 | 558 | 4.2 | 15.7 | 7379 | 187 | 4520 |
| 600 | rare-phrase, counted | 30 | 804 | 7011 | 240 | 27.82 | 517.6 | 1537 | 4.2 | 26.2 | 951 | 186 | 3912 |
| 600, narrowed | by @tool | 36 | 520 | 14415 | 135 | 8.04 | 105.5 | 18 | 2.5 | 14.7 | 1025 | 111 | 1207 |
| 600, narrowed | by field | 39 | 440 | 10884 | 173 | 10.11 | 196.7 | 238 | 2.8 | 16.5 | 3831 | 276 | 4875 |
| 600, narrowed | by service | 56 | 609 | 7085 | 103 | 6.58 | 121.3 | 9 | 2.9 | 15.4 | 1194 | 146 | 1636 |
| 600, narrowed | by status | 53 | 541 | 9671 | 174 | 12.66 | 134.3 | 15 | 3.2 | 17.6 | 1550 | 214 | 2060 |
| 600, narrowed | by @tool, counted | 5 | 2390 | 8887 | 66 | 6.03 | 3102.4 | 549 | 2.4 | 15.2 | 120 | 21 | 13965 |
| 600, narrowed | by field, counted | 3 | 696 | 3141 | 42 | 0.89 | 25.7 | 1 | 2.0 | 10.3 | 95 | 2 | 49 |
| 600, narrowed | by service, counted | 5 | 6808 | 13310 | 195 | 17.81 | 5710.0 | 2559 | 2.4 | 36.0 | 698 | 71 | 13050 |
| 600, narrowed | by status, counted | 3 | 813 | 4094 | 97 | 10.46 | 131.0 | 246 | 2.0 | 8.0 | 215 | 30 | 354 |

### Ingest

It took 1,501 MB/s for 144 s.

| from second | MB/s | p50 ms | p99 ms | refusals | the stores gave, GB/s | sum of least weights | bursts | over 150 ms at a node, by cause |
|---|---|---|---|---|---|---|---|---|
| 0 | 1498 | 197 | 5000 | 1683 | 0.02 | 1512 |  | receiving 6370, lane 5356, transit 2876, commit 2496 |
| 10 | 1501 | 80 | 300 | 0 | 0.02 | 1512 |  | commit 1045, transit 541, holders 469, receiving 144 |
| 20 | 1498 | 79 | 400 | 0 | 0.08 | 1522 |  | commit 1495, transit 759, holders 567, lane 138 |
| 30 | 1505 | 81 | 500 | 0 | 0.17 | 1549 |  | commit 2483, transit 787, holders 560, lane 494 |
| 40 | 1494 | 78 | 700 | 1 | 0.19 | 1556 |  | commit 2123, transit 388, holders 329, lane 117 |
| 50 | 1512 | 77 | 850 | 8 | 0.20 | 1560 |  | commit 1382, transit 480, holders 341, lookup 111 |
| 60 | 1491 | 90 | 1150 | 3 | 0.64 | 1563 | 2 | commit 3534, transit 2633, holders 1796, lane 1108 |
| 70 | 1511 | 76 | 850 | 0 | 0.28 | 1532 | 2 | commit 1260, transit 1075, lane 749, holders 501 |
| 80 | 1483 | 92 | 1200 | 0 | 0.54 | 1529 | 3 | commit 4604, transit 2511, holders 1749, lane 1000 |
| 90 | 1507 | 83 | 900 | 0 | 0.27 | 1516 | 3 | commit 1714, transit 815, lane 512, holders 503 |
| 100 | 1487 | 91 | 750 | 0 | 0.56 | 1522 | 4 | commit 4198, transit 2045, holders 1265, lane 664 |
| 110 | 1513 | 83 | 950 | 0 | 0.53 | 1508 | 5 | commit 2385, transit 1095, holders 594, lane 549 |
| 120 | 1430 | 91 | 1350 | 0 | 0.94 | 1504 | 6 | commit 5790, transit 2129, holders 1654, lane 323 |
| 130 | 1574 | 130 | 2400 | 48 | 1.34 | 1508 | 6 | commit 7154, transit 4737, holders 3052, lane 1848 |
| 140 |  | 91 | 750 | 1 | 0.62 | 1514 | 6 | commit 1157, transit 728, holders 266, lane 114 |

## The early run

It is of `3e18bbed`, with 408 TB in 50,056 segments, and 18 load machines. Two of those fell up to 13 s behind, so its acknowledgments' times are too long. All 3,589 answers were right, and no span was lost.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 268 | 617 | 385 | 6205 | 0 | 0 | 1.8 | 3.0 | 7.7 |
| burst 2: 600 | 815 | 3947 | 1695 | 9074 | 0 | 74 | 2.6 | 4.8 | 10.9 |
| burst 3: 600 | 531 | 2146 | 1743 | 17199 | 0 | 35 | 2.1 | 4.2 | 19.1 |
| burst 4: 600 | 380 | 1623 | 1152 | 6361 | 0 | 1 | 2.1 | 3.5 | 7.6 |
| burst 5: 600, no counts | 302 | 823 |  |  | 0 | 0 | 1.8 | 3.0 | 3.7 |
| burst 6: 600, narrowed | 817 | 19975 | 4859 | 30000 | 11 | 633 | 2.6 | 11.3 | 32.5 |
| **3 bursts of 600** | 531 | 3180 | 1457 | 17199 | 0 | 110 | 2.6 | 4.8 | 19.1 |

| when | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle at the 10% | store | least idle: store |
|---|---|---|---|---|---|---|---|---|---|
| at rest | 0.04 | 0.08 | 0.05 | 1.87 | 0 | 0 | 1.62 | node7 5 | 6.54 |
| burst 1 | 0.21 | 0.20 | 0.11 | 1.44 | 3 | 9 | 0.90 | node8 6 | 3.71 |
| ingest, 0-32 s | 0.59 | 0.36 | 0.16 | 0.83 | 7 | 18 | 0.48 | node7 4 | 5.94 |
| ingest, 32-65 s | 0.62 | 0.35 | 0.16 | 0.77 | 10 | 18 | 0.39 | node1 10 | 3.50 |
| burst 2 | 0.91 | 0.49 | 0.24 | 0.29 | 19 | 28 | 0.09 | node1 42 | 1.83 |
| burst 3 | 0.84 | 0.47 | 0.22 | 0.39 | 19 | 28 | 0.08 | node1 96 | 1.94 |
| burst 4 | 0.81 | 0.46 | 0.19 | 0.45 | 10 | 27 | 0.12 | node1 93 | 1.88 |
| burst 5 | 0.75 | 0.42 | 0.16 | 0.50 | 8 | 24 | 0.18 | node1 35 | 2.37 |
| burst 6 | 0.94 | 0.51 | 0.26 | 0.20 | 13 | 37 | 0.07 | node5 30 | 2.33 |

| burst | s | in all: CPU-s | reads | GB | noise, CPU-s | pages: CPU-s | reads | GB | scans: CPU-s | reads | GB | second copies | GB | tail replays |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 8 | 77.7 | 122496 | 3.79 | 6.3 | 17.5 | 30339 | 0.90 | 35.7 | 92317 | 2.97 | 29926 | 0.78 | 0 |
| burst 2: 600 | 11 | 150.4 | 97876 | 4.03 | 10.4 | 53.3 | 82016 | 2.73 | 37.5 | 17650 | 1.60 | 52921 | 1.44 | 1891 |
| burst 3: 600 | 20 | 216.7 | 251270 | 9.59 | 35.6 | 35.0 | 56859 | 1.58 | 124.1 | 197168 | 9.09 | 43752 | 1.31 | 2944 |
| burst 4: 600 | 8 | 77.0 | 83407 | 2.57 | 6.8 | 27.9 | 49700 | 1.58 | 34.7 | 34759 | 1.38 | 43230 | 1.33 | 1370 |
| burst 5: 600, no counts | 4 | 32.0 | 44143 | 0.89 | 11.5 | 23.8 | 44175 | 1.13 | 1.6 | 449 | 0.03 | 40231 | 1.03 | 775 |
| burst 6: 600, narrowed | 33 | 843.6 | 335022 | 35.39 | 82.7 | 334.5 | 216380 | 22.25 | 338.4 | 121038 | 15.57 | 90918 | 10.93 | 4053 |

It led to these changes. They were made together, so the last run does not say what each gains.

| Seen | Changed |
|---|---|
| The largest team's pages waited 1.5 s for the CPU in its writers' tails, and the first burst had no standbys | A burst of pages goes before writes, and wide teams always keep standbys ([fewer-nodes](fewer-nodes.md)) |
| One boolean read 1.9 GB inside its volumes | Maps get the memory first, and scans wait longer for the disk. The cause is inferred ([volumes](volumes.md)) |
| One boolean was left to all of the largest team's segments | Columns keep long words. That too is inferred |
| Narrowed pages walked thousands of segments | Pages ask volumes for their segments' counts ([shelves](shelves.md)) |

# The last table of 0.5.0

## The questions

These need real machines, since one machine has neither tunnelled links, nor hosts that starve their guests, nor the cores for a thousand nodes.

1. What is the main job's p99 on the code of release 0.5.0, over five bursts or more? It was [669 ms](limits-at-full-size.md).
2. Do larger bursts, narrowed bursts and faults fare better after the changes that the last run called for?
3. Does the cluster form on about a thousand machines, and does it have the p99 of a hundred there? No build has run on them.

## The answer

**The main job's p99 is 553 ms over five bursts. The limit is 280, and the goal 330.** An earlier run on the same machines had **675 ms**, beside a store machine that was starved by its host.
In neither was a search of those bursts refused, unanswered or wrong. No span was lost, and ingest kept its rate. **Narrowed bursts and a frozen zone did worse than before.**

| | Goal | [Before](limits-at-full-size.md) | First run | Second run |
|---|---|---|---|---|
| Top 20s' p99, ms | 330 | 669 | 675 | **553** |
| The same in each burst | | 540-859 | 463-747 | 508-636 |
| Without ingest | 330 | 413 | 2,030 | 376 |
| Counts: median; slowest, s | 0.6 | 0.41; 5.2 | 0.39; 4.9 | 0.34; **6.5** |
| A burst adds: CPU-s | 25 | 40-50 | 38-60 | **32-55** |
| Thousand reads | 50 | 41-57 | 30-49 | 32-**56** |
| GB | 2 | 1.6-2.5 | 0.9-2.8 | 1.3-**3.6** |
| Acknowledgments' p99 in the first 20 s; then, s | 0.15 | 2.7; 0.3-0.9 | 5.7; 0.3-0.9 | **3.6; 0.35-0.85** |
| Bursts of 900; 1,200, s | | 1.1; 1.05 | 0.71; 1.56 | |
| Bursts of 1,800; 3,600, s | 0.4; 0.5 | 6.6; 12.7, with 150 unanswered | | **3.1; 9.5**, all answered |
| A third narrowed, s | 1.5 times | 3.5 | | **8.7**, with one unanswered |
| A node killed; frozen; starved, ms | 450 | 803; 830; 842 | | **457; 707**; 436 |
| A zone frozen, s | 1 | 2.2 | | **8.1** |

Each column is one run, and *Before* had other machines. So no gain or loss here is of one change by itself, and the two runs differ by as much as the builds do.

**A thousand machines could not be had.** On [465](#465-nodes) the p99 is 488 ms, but a burst of 3,600 brought that cluster down. All runs on this page took 519 core-hours.

### What stands in the way

1. **The slowest pages take 3.1-3.7 rounds,** and 280-360 ms in the store. They are passages and rare phrases. Giving the newest large segments [several owners](dear-pages.md) did not end that. Without ingest the slowest take 2.6 rounds.
2. **Transit and routing add 130-240 ms** to those pages, and 70 without ingest. Ingest and its tunnel take 0.9 of a node's two cores, and some hosts take over one more. The barrier no longer shows: 1-13 ms, where it was up to 392.
3. **One count in eight takes over a second,** and their p99 is 4.4 s. The slowest are booleans and passages that take 8-13 rounds and up to 10,000 reads and 1 GB. They wait for the store, and use little CPU.
4. **Narrowed pages waste work under overload.** That burst read 34 GB, of which 17 gave no answer, and its answers report 2.7. The slowest were tried six times, since a page keeps no finished parts. A page without a match also asks every volume.
   Whether [the changes to pages](dear-pages.md) or [the refusal of second tries](late-for-all.md) made this worse was not isolated. The burst also followed three faults, where the earlier one followed none.
5. **A frozen zone leaves the rest no room.** They idled 0.15 cores, and stand-ins read 12 GB for counts. This fault began seconds after the burst of 3,600, whose backlog of writes had not drained, so it is a harder case than the earlier one.
   **Ingest had not recovered when the run ended,** 20 s after the zone's return: its p99 was 32 s and rising. Every request was acknowledged in the end.
6. **From 1,800 searches on the nodes are full.** A page of the largest team still calls 25 writers.

## The main job

The build is `f9f926c2`. Later commits change the deadline of a search that meets a failure, and one sentence of MCP's advice. The rig is of `3b1c9aac`.
It made seven segments of the same 50 GB that had made six, so its 396 TB are 57,522 segments where they were 48,745. The largest team had 7,793, in 121 volumes and 49 single columns.

There were 100 nodes of two cores and 8 GiB, and 22 load machines, all virtual and with tunnelled links. The first run had twelve stores. One lost 2.9 of its 8 cores to its host, and had round trips of up to 193 ms. The second run left that one out.
These tables are of the second run. Its peak memory was 5,607 MiB of 6,408, with the later bursts. Without searches the nodes read 0.18 GB/s. Times are in ms.

### How long it took

The limit is three rounds of reads at 30-100 ms, with two copies of each. A burst is sent over 3 s.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 222 | 376 | 289 | 801 | 0 | 0 | 1.7 | 2.9 | 3.3 |
| burst 2: 600 | 229 | 589 | 323 | 2925 | 0 | 0 | 1.8 | 2.9 | 4.4 |
| burst 3: 600 | 225 | 512 | 339 | 4842 | 0 | 0 | 1.7 | 3.0 | 5.5 |
| burst 4: 600 | 207 | 508 | 311 | 1631 | 0 | 0 | 1.7 | 2.9 | 3.9 |
| burst 5: 600 | 237 | 636 | 416 | 6450 | 0 | 0 | 1.8 | 3.0 | 6.7 |
| burst 6: 600 | 234 | 584 | 347 | 2134 | 0 | 0 | 1.7 | 3.0 | 3.8 |
| **5 bursts of 600** | 226 | 553 | 337 | 6450 | 0 | 0 | 1.8 | 3.0 | 6.7 |

### What the machines did, up to the 90%

These are cores of the median node's two. *Sending* is all that was busy outside the node's process.

| when | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle at the 10% | most taken |
|---|---|---|---|---|---|---|---|---|
| at rest | 0.03 | 0.05 | 0.01 | 1.93 | 0 | 0 | 1.66 | node108 0.42 |
| burst 1 | 0.14 | 0.17 | 0.03 | 1.66 | 1 | 6 | 1.08 | node112 0.90 |
| ingest, 0-32 s | 0.57 | 0.37 | 0.07 | 0.91 | 6 | 20 | 0.53 | node52 1.17 |
| ingest, 32-65 s | 0.55 | 0.34 | 0.06 | 0.99 | 8 | 19 | 0.46 | node52 1.21 |
| burst 2 | 0.74 | 0.41 | 0.09 | 0.63 | 7 | 27 | 0.26 | node52 1.25 |
| burst 3 | 0.68 | 0.45 | 0.09 | 0.66 | 12 | 28 | 0.26 | node52 1.28 |
| burst 4 | 0.63 | 0.41 | 0.07 | 0.78 | 6 | 26 | 0.28 | node52 1.15 |
| burst 5 | 0.71 | 0.45 | 0.09 | 0.65 | 6 | 29 | 0.22 | node88 1.23 |
| burst 6 | 0.72 | 0.43 | 0.09 | 0.68 | 15 | 26 | 0.25 | node96 1.23 |
| burst 7 | 0.61 | 0.39 | 0.07 | 0.88 | 8 | 25 | 0.22 | node52 1.22 |
| burst 8 | 0.68 | 0.42 | 0.08 | 0.70 | 7 | 26 | 0.22 | node96 1.29 |
| burst 9 | 0.71 | 0.43 | 0.08 | 0.66 | 10 | 27 | 0.24 | node96 1.23 |
| burst 10 | 0.88 | 0.54 | 0.22 | 0.31 | 13 | 34 | 0.11 | node96 1.20 |
| burst 11 | 0.91 | 0.56 | 0.24 | 0.25 | 15 | 35 | 0.09 | node96 1.19 |
| burst 12 | 0.95 | 0.58 | 0.26 | 0.18 | 12 | 34 | 0.08 | node96 1.20 |
| burst 13 | 0.90 | 0.55 | 0.26 | 0.15 | 9 | 36 | 0.05 | node96 0.97 |

### Why the last ones were last

These are means of the slowest 3%. *Client* is the time before the answering node began, such as earlier tries. With it, the stages up to *segments* nearly add up to *all*, and so do the four waits from *store* to *cpu*.

| searches | all | client | routing | barrier | tails | direct. | segments | store | transit | retries | cpu | nodes | tries | rounds | kinds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1, top 20s | 370 | 23 | 19 | 1 | 0 | 62 | 252 | 253 | 53 | 12 | 28 | 6 | 1.0 | 2.6 | common-phrase ×5, passage ×5, rare-phrase ×4 |
| burst 2, top 20s | 582 | 26 | 44 | 8 | 2 | 61 | 427 | 334 | 98 | 71 | 54 | 15 | 1.0 | 3.7 | rare-phrase ×9, passage ×4, boolean ×2 |
| burst 3, top 20s | 511 | 27 | 66 | 6 | 15 | 60 | 321 | 276 | 138 | 29 | 42 | 19 | 1.0 | 3.1 | passage ×6, rare-phrase ×6, id ×4 |
| burst 4, top 20s | 496 | 35 | 39 | 1 | 0 | 73 | 334 | 295 | 118 | 5 | 44 | 14 | 1.0 | 3.4 | passage ×6, rare-phrase ×5, boolean ×3 |
| burst 5, top 20s | 675 | 34 | 87 | 13 | 8 | 61 | 460 | 360 | 152 | 72 | 57 | 24 | 1.1 | 3.5 | rare-phrase ×5, id ×4, passage ×4 |
| burst 6, top 20s | 560 | 30 | 52 | 1 | 0 | 130 | 327 | 355 | 94 | 36 | 45 | 17 | 1.0 | 3.6 | passage ×10, rare-phrase ×4, boolean ×2 |
| burst 7, top 20s | 495 | 57 | 95 | 2 | 12 | 61 | 253 | 258 | 54 | 90 | 36 | 13 | 1.1 | 3.2 | rare-phrase ×7, passage ×6, id ×3 |
| burst 8, top 20s | 782 | 172 | 94 | 88 | 14 | 114 | 283 | 246 | 247 | 83 | 34 | 15 | 1.2 | 3.1 | id ×5, rare-phrase ×5, passage ×4 |
| burst 9, top 20s | 660 | 297 | 75 | 2 | 1 | 82 | 192 | 218 | 116 | 0 | 29 | 17 | 1.3 | 2.4 | passage ×8, absent ×2, common-phrase ×2 |
| burst 10, top 20s | 8100 | 6587 | 187 | 125 | 209 | 206 | 680 | 132 | 383 | 196 | 802 | 48 | 6.4 | 3.1 | by @tool ×6, by service ×4, by status ×3 |
| burst 11, top 20s | 3009 | 166 | 196 | 137 | 103 | 557 | 1728 | 565 | 821 | 54 | 1403 | 36 | 3.1 | 4.2 | id ×16, rare-phrase ×13, passage ×9 |
| burst 12, top 20s | 9395 | 8592 | 72 | 166 | 94 | 71 | 227 | 79 | 444 | 6 | 273 | 36 | 7.1 | 1.7 | boolean ×27, rare-phrase ×27, common-phrase ×20 |
| burst 13, top 20s | 8286 | 6541 | 311 | 620 | 156 | 8 | 600 | 30 | 1322 | 305 | 88 | 16 | 5.8 | 1.4 | rare-phrase ×9, boolean ×5, id ×2 |
| burst 2, counts | 2321 | 5 | 6 | 8 | 0 | 149 | 2078 | 1059 | 118 | 0 | 1139 | 82 | 1.0 | 4.5 | boolean ×1, common-phrase ×1 |
| burst 3, counts | 4248 | 5 | 21 | 0 | 0 | 158 | 4040 | 3730 | 85 | 0 | 427 | 44 | 1.0 | 13.0 | passage ×1, rare-phrase ×1 |
| burst 4, counts | 1225 | 4 | 8 | 0 | 0 | 199 | 1002 | 1086 | 96 | 0 | 39 | 28 | 1.0 | 8.0 | passage ×1, rare-phrase ×1 |
| burst 5, counts | 5789 | 12 | 8 | 9 | 10 | 136 | 5601 | 5601 | 62 | 0 | 113 | 28 | 1.5 | 11.0 | boolean ×2 |
| burst 6, counts | 1962 | 13 | 11 | 7 | 0 | 128 | 1781 | 934 | 71 | 0 | 944 | 44 | 1.0 | 3.0 | boolean ×1, rare-phrase ×1 |

### What each burst added

This is by the nodes' counters, less their rate in the 5 s before. *In all* leaves out seals, merges and the reads of second copies.

| burst | s | in all: CPU-s | reads | GB | noise, CPU-s | pages: CPU-s | reads | GB | scans: CPU-s | reads | GB | second copies |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 4 | 39.5 | 30788 | 1.60 | 1.7 | 14.5 | 23575 | 0.67 | 11.0 | 7101 | 0.93 | 23256 |
| burst 2: 600 | 5 | 40.4 | 33662 | 1.76 | 15.3 | 19.7 | 30366 | 0.96 | 12.9 | 3137 | 0.71 | 28529 |
| burst 3: 600 | 6 | 55.1 | 38542 | 2.03 | 3.2 | 18.5 | 27842 | 0.80 | 15.2 | 11273 | 1.46 | 26422 |
| burst 4: 600 | 4 | 32.4 | 31884 | 1.45 | 10.7 | 16.2 | 24536 | 0.68 | 9.3 | 7660 | 1.05 | 24003 |
| burst 5: 600 | 7 | 49.6 | 56285 | 3.61 | 20.1 | 20.6 | 30099 | 1.18 | 20.3 | 26132 | 2.44 | 28073 |
| burst 6: 600 | 4 | 50.4 | 38907 | 1.32 | 2.3 | 19.0 | 28149 | 0.84 | 12.0 | 11204 | 0.67 | 27104 |
| burst 7: 600, kill 40 | 6 | 30.9 | 23972 | 1.29 | 17.7 | 14.6 | 21711 | 0.55 | 7.2 | 2716 | 1.10 | 21618 |
| burst 8: 600, freeze 41 | 11 | 51.5 | 42985 | 1.79 | 20.3 | 17.3 | 24286 | 0.62 | 16.3 | 19193 | 1.61 | 23215 |
| burst 9: 600, starve 42 | 5 | 42.5 | 35187 | 2.07 | 15.3 | 16.2 | 24193 | 0.68 | 12.4 | 10823 | 1.28 | 24016 |
| burst 10: 600, narrowed | 31 | 599.0 | 328072 | 20.63 | 17.3 | 283.4 | 268923 | 11.40 | 88.0 | 51094 | 7.99 | 97294 |
| burst 11: 1800 | 19 | 276.0 | 186461 | 5.66 | 23.3 | 94.9 | 120932 | 3.44 | 83.2 | 67566 | 3.04 | 72513 |
| burst 12: 3600 | 25 | 668.1 | 323468 | 11.91 | 40.5 | 199.9 | 233616 | 6.22 | 178.9 | 87906 | 6.36 | 78895 |
| burst 13: 600, freeze zone1 | 24 | 534.0 | 205109 | 13.52 | 121.5 | 64.1 | 79883 | 2.94 | 35.4 | 113815 | 12.00 | 44593 |

### What each kind cost

| kind | searches | median ms | p99 | first reads | MB | CPU ms | segments | rounds | nodes | most: first reads | MB | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| absent | 450 | 119 | 282 | 8 | 0.17 | 7.6 | 0 | 1.0 | 10.8 | 64 | 2 | 53 |
| boolean | 450 | 89 | 551 | 27 | 1.10 | 24.1 | 5 | 0.8 | 12.7 | 300 | 24 | 489 |
| common-phrase | 450 | 57 | 340 | 5 | 0.11 | 10.7 | 2 | 0.2 | 11.8 | 51 | 3 | 81 |
| id | 450 | 271 | 536 | 20 | 0.64 | 13.2 | 1 | 3.0 | 11.6 | 68 | 2 | 52 |
| passage | 450 | 300 | 681 | 112 | 4.19 | 43.8 | 5 | 2.9 | 12.8 | 970 | 98 | 450 |
| rare-phrase | 450 | 281 | 625 | 79 | 4.74 | 52.7 | 17 | 2.7 | 17.0 | 1866 | 136 | 559 |
| absent, counted | 50 | 159 | 389 | 10 | 0.14 | 13.9 | 0 | 1.1 | 11.7 | 45 | 1 | 49 |
| boolean, counted | 50 | 661 | 6450 | 530 | 83.36 | 673.7 | 3224 | 3.3 | 35.4 | 10337 | 984 | 5784 |
| common-phrase, counted | 50 | 416 | 3309 | 225 | 9.30 | 269.1 | 3119 | 2.8 | 33.9 | 2703 | 111 | 3923 |
| id, counted | 50 | 295 | 644 | 23 | 0.52 | 19.4 | 1 | 3.1 | 11.8 | 66 | 1 | 43 |
| passage, counted | 50 | 347 | 4842 | 354 | 15.39 | 235.1 | 1327 | 5.0 | 21.1 | 4263 | 138 | 2212 |
| rare-phrase, counted | 50 | 387 | 3654 | 305 | 27.81 | 295.4 | 1525 | 3.8 | 28.0 | 2250 | 231 | 1858 |

## Harder bursts and faults

They followed in the second run, in this order. All 11,999 answers of that run were right, and its 10,450,469 spans were all there. Because one narrowed search got no answer in 30 s, the run as a whole ends as failed.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 7: 600, kill 40 | 216 | 483 | 349 | 4205 | 0 | 0 | 1.7 | 2.9 | 5.4 |
| burst 8: 600, freeze 41 | 237 | 809 | 407 | 10672 | 0 | 3 | 1.8 | 3.0 | 10.8 |
| burst 9: 600, starve 42 | 220 | 736 | 327 | 3323 | 0 | 0 | 1.7 | 2.9 | 4.6 |
| burst 10: 600, narrowed | 871 | 8748 | 3424 | 23730 | 1 | 271 | 2.8 | 6.2 | 30.2 |
| burst 11: 1800 | 726 | 3061 | 2368 | 17084 | 0 | 278 | 2.6 | 4.7 | 18.3 |
| burst 12: 3600 | 2051 | 9477 | 7443 | 24625 | 0 | 5165 | 4.0 | 9.6 | 24.7 |
| burst 13: 600, freeze zone1 | 1916 | 8424 | 8313 | 23402 | 0 | 263 | 3.8 | 7.8 | 23.5 |

*Live* is the p99 of the top 20s that were first sent to a node without a fault. No fault set off reloads: the others fetched 59-90 MB/s ahead, as they do for new segments without a fault.

| burst | machines out | live | all | ingest, % of its rate | in its worst period | worst p99, ms | the others' MB/s | others that were sick | that lost weight | failed jobs |
|---|---|---|---|---|---|---|---|---|---|---|
| burst 7: 600, kill 40 | 1 | 457 | 483 | 100 | 99 | 1800 | 72.2 | 0 | 6 | 0 |
| burst 8: 600, freeze 41 | 1 | 707 | 809 | 100 | 99 | 4200 | 72.5 | 0 | 7 | 0 |
| burst 9: 600, starve 42 | 1 | 436 | 736 | 100 | 100 | 1350 | 86.2 | 0 | 7 | 1 |
| burst 10: 600, narrowed | 0 | 8748 | 8748 | 99 | 97 | 5450 | 89.5 | 0 | 32 | 0 |
| burst 11: 1800 | 0 | 3061 | 3061 | 95 | 77 | 6300 | 84.9 | 0 | 28 | 0 |
| burst 12: 3600 | 0 | 9477 | 9477 | 98 | 77 | 16050 | 73.2 | 0 | 29 | 2 |
| burst 13: 600, freeze zone1 | 33 | 8068 | 8424 | 89 | 50 | 23150 | 59.4 | 0 | 21 | 38 |

Restarts, added nodes, a slow store and a store like S3 were not run again. [The earlier page](limits-at-full-size.md#faults) has them.

## The first run

All 6,300 answers were right, and no span was lost. The starved store machine had a round trip of 179 ms in the first burst, and 81-92 in the second and fifth.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 267 | 2030 | 877 | 3137 | 0 | 0 | 2.1 | 3.3 | 5.3 |
| burst 2: 600 | 255 | 747 | 410 | 4917 | 0 | 0 | 1.8 | 3.1 | 7.0 |
| burst 3: 600 | 219 | 493 | 346 | 1095 | 0 | 0 | 1.7 | 2.9 | 3.4 |
| burst 4: 600 | 223 | 608 | 393 | 1388 | 0 | 0 | 1.7 | 2.9 | 3.6 |
| burst 5: 600 | 243 | 711 | 450 | 3751 | 0 | 0 | 1.8 | 3.0 | 4.0 |
| burst 6: 600 | 240 | 727 | 393 | 1318 | 0 | 0 | 1.7 | 2.9 | 3.5 |
| burst 7: 600 | 219 | 463 | 337 | 1678 | 0 | 0 | 1.7 | 2.9 | 4.5 |
| burst 8: 900 | 249 | 707 | 496 | 6904 | 0 | 0 | 1.8 | 3.0 | 7.0 |
| burst 9: 1200 | 351 | 1555 | 752 | 4128 | 0 | 3 | 1.9 | 3.4 | 5.9 |
| **6 bursts of 600** | 232 | 675 | 386 | 4917 | 0 | 0 | 1.8 | 3.1 | 7.0 |

## 465 nodes

The pool lent at most 500 machines. All 465 nodes had two cores and 8 GiB, so only their number differs from the hundred's. They were ready in 27 s. Ingest rose evenly for 40 s (`--ramp 40`), so its start can't be compared.

**Five bursts of 600 had a p99 of 488 ms, and their slowest count took 1.7 s.** None was refused or unanswered. Acknowledgments' p99 was 145-184 ms at the full rate, after its first 10 s.
The median node idled 1.6 cores, and the slowest pages still spent 360-630 ms in the store. So rounds, and not CPU, keep this from the limit. One store machine lost 4 of its 8 cores to its host.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600 | 225 | 474 | 357 | 1176 | 0 | 0 | 1.7 | 2.9 | 3.4 |
| burst 2: 600 | 217 | 515 | 303 | 1310 | 0 | 0 | 1.7 | 2.9 | 3.6 |
| burst 3: 600 | 211 | 449 | 355 | 1083 | 0 | 0 | 1.7 | 2.9 | 3.6 |
| burst 4: 600 | 207 | 455 | 315 | 809 | 0 | 0 | 1.7 | 2.9 | 3.5 |
| burst 5: 600 | 210 | 563 | 354 | 1657 | 0 | 0 | 1.7 | 2.9 | 4.1 |
| burst 6: 1800 | 299 | 8793 | 1561 | 11649 | 0 | 234 | 2.0 | 4.8 | 12.5 |
| burst 7: 3600 | 8222 | 30000 | 30000 | 30000 | 1830 | 30438 | 30.2 | 32.5 | 33.0 |
| **5 bursts of 600** | 214 | 488 | 330 | 1657 | 0 | 0 | 1.7 | 2.9 | 4.1 |

| when | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle at the 10% | most taken |
|---|---|---|---|---|---|---|---|---|
| at rest | 0.02 | 0.07 | 0.01 | 1.96 | 0 | 0 | 1.81 | node285 0.75 |
| ingest, 0-32 s | 0.06 | 0.12 | 0.02 | 1.82 | 1 | 1 | 1.49 | node285 0.99 |
| ingest, 32-65 s | 0.12 | 0.17 | 0.03 | 1.69 | 2 | 3 | 1.33 | node285 1.00 |
| burst 1 | 0.16 | 0.19 | 0.02 | 1.60 | 2 | 5 | 1.14 | node96 1.09 |
| burst 2 | 0.15 | 0.19 | 0.02 | 1.63 | 2 | 5 | 1.22 | node285 1.07 |
| burst 3 | 0.15 | 0.20 | 0.02 | 1.62 | 2 | 5 | 1.21 | node285 1.14 |
| burst 4 | 0.16 | 0.19 | 0.01 | 1.64 | 2 | 5 | 1.24 | node285 1.10 |
| burst 5 | 0.16 | 0.19 | 0.02 | 1.63 | 2 | 5 | 1.22 | node96 1.04 |
| burst 6 | 0.20 | 0.25 | 0.02 | 1.48 | 2 | 7 | 1.08 | node208 1.22 |
| burst 7 | 0.32 | 0.37 | 0.05 | 1.23 | 2 | 7 | 0.84 | node208 1.29 |

| searches | all | client | routing | barrier | tails | direct. | segments | store | transit | retries | cpu | nodes | tries | rounds | kinds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1, top 20s | 464 | 22 | 20 | 2 | 0 | 69 | 341 | 388 | 38 | 0 | 16 | 18 | 1.0 | 3.2 | rare-phrase ×12, passage ×3, boolean ×1 |
| burst 2, top 20s | 538 | 36 | 30 | 3 | 0 | 127 | 332 | 441 | 45 | 0 | 16 | 19 | 1.1 | 3.6 | passage ×7, rare-phrase ×7, id ×2 |
| burst 3, top 20s | 437 | 14 | 21 | 1 | 0 | 88 | 305 | 378 | 32 | 0 | 14 | 15 | 1.0 | 3.4 | passage ×7, rare-phrase ×7, id ×3 |
| burst 4, top 20s | 432 | 11 | 35 | 2 | 0 | 87 | 291 | 363 | 29 | 19 | 11 | 12 | 1.0 | 3.2 | passage ×7, rare-phrase ×7, boolean ×2 |
| burst 5, top 20s | 714 | 8 | 38 | 3 | 0 | 73 | 586 | 628 | 22 | 42 | 14 | 25 | 1.1 | 3.4 | rare-phrase ×8, passage ×5, boolean ×2 |
| burst 6, top 20s | 7922 | 5999 | 170 | 3 | 0 | 35 | 1708 | 1528 | 23 | 357 | 14 | 13 | 4.9 | 2.1 | rare-phrase ×18, id ×15, passage ×10 |
| burst 7, top 20s | 19841 | 17290 | 563 | 926 | 53 | 693 | 154 | 749 | 1044 | 536 | 221 | 14 | 13.4 | 1.2 | boolean ×21, absent ×8, common-phrase ×8 |

### The burst of 3,600 brought it down

Half of its searches got no answer, mostly as 503s for the store or a ledger's majority. Ingest fell to a third, and then nearly stopped. **The cluster had not recovered when the run ended, 100 s after the burst.**
No answer was wrong. But sending was given up on some lanes, so 1,415 of the 6,570 answers were checked only in part. Of 929 lanes, 927 were counted and held their acknowledged spans. The other two could not be counted.

The nodes were not full: the median one idled 1.2 cores. They made 1.3 million reads, where a hundred nodes made 0.3 million for such a burst. One store machine had 36,173 sockets, and round trips to the stores reached 2-5 s.
Past 17,000 connections the test store closes its oldest, and nodes reported resets. So the likely cause is a storm of connections: each node has its own window for the store, and 465 of them let in far more than ten store machines can serve.
That is inferred from the counts, and was not reproduced. A hundred nodes survive the same burst, probably because their CPU holds it back. Nothing bounds a whole cluster's reads or connections, and that is the next thing to build.

### A first try, with cold caches

With eleven stores, the nodes' warming overwhelmed one, whose round trip stayed at 0.2-2.4 s. After 150 s the caches were not warm. The first burst had a p99 of 5.0 s and two unanswered searches, and the run was stopped unchecked.
The second try left that store out. Others then had round trips of up to 6.8 s for half a minute, and recovered. So 465 nodes that warm at once are too many for these stores, which [the rule for fetching ahead](one-plan.md) should have prevented.

A lost zone was not tried at this size.

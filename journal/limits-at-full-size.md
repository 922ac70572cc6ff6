# The main job and its limits at full size

## The questions

No node had failed in a run at full size since release 0.4.0, and no burst had had over 600 searches. What breaks first, and where does a real node's CPU go? One machine has neither the tunnels nor a hundred nodes' homes.
[The first run](#the-first-run-before-any-mending) asked that of [the earlier code](full-size-7.md). Counts, pages, the scheduler, the write path and the store's client then changed. Is the p99 now under 1 s, what do all the faults do, and which is the largest burst that is answered within 1 s?

## The answer

**The main job's p99 is 669 ms over five bursts, where it was 1,263. The limit is 280, and the goal 330.** No search was refused or failed, all 3,900 answers were right, no span was lost, and ingest kept its rate.
The rig now has a real load's gaps, so its pages take more requests than the earlier one's.

| | Goal | Before | Now |
|---|---|---|---|
| Top 20s' p99 in each burst, ms | 330 | 1,551, 1,156, 736 | **664, 640, 540, 541, 859** |
| Counts: median; slowest, s | 0.6 | 0.61; 8.6 | 0.41; **5.2** |
| A burst adds: CPU-s | 25 | 74-126 | **40-50** |
| Thousand reads | 50 | 49-82 | 41-**57** |
| GB | 2 | 1.6-3.8 | 1.6-**2.5** |
| Tables, % of the input | 0.1 | 0.11 | 0.097 |
| Acknowledgments' p99 in the first 10 s; then, s | 0.15 | 5.0; 0.3-2.4 | **2.7; 0.3-0.9** |
| The largest burst with a p99 under 1 s | 3,600 in 500 ms | | **About 600-900:** 900 took 1,107 ms, and 1,200 took 1,051 |

Each column is one run, on other machines, so no gain here is of one change by itself. The five runs on this page took 295 core-hours.

### What stands in the way

1. **Machines that their hosts starve.** Several lost over a core of their two in every burst. In the worst burst the slowest pages spent 392 ms in the barrier, which suggests a ledger's leader on one, and in the first 215 ms before their node began.
   A leader should hand over when its own loop is later than its followers'. The event loop also runs writes' steps, which [keeps pages in transit](front-threads.md).
2. **Rounds.** Without ingest the p99 is 413 ms: three rounds take 280, and transit, routing and CPU the rest. Beside ingest the slowest take 3.2-4.4 rounds, probably in the small new segments. A passage still takes 137 reads.
3. **Counts wait for the store.** The slowest spent 2.9-4.5 s there with 70-550 ms of CPU, in the scans' window. Boilerplate with a seam takes 10,000-17,000 reads for its links, and a boolean takes in 72 MB.
4. **A few pages are very dear.** `word NOT "phrase"` read 952 MB in 13 rounds, three times over, since a page keeps no finished parts. Narrowed pages with next to no match take 16-22 rounds. A preview should report what it read, and a doubtful one ask the volume.
5. **Ingest** takes 0.54 cores of a node and its tunnel 0.32, as before.
6. **From 1,800 searches on, the nodes are full,** and the largest team is refused at its doors again and again. A page costs 30 CPU-ms and calls up to 35 nodes.
7. **A count is weighed at the scans' door as if it read every segment.** Under faults, that is where the slowest spend nearly all of their 10-30 s.

## The main job

It is of `372ccfbf`, on 100 nodes of two cores and 8 GiB, 12 stores and 22 load machines, all virtual and with tunnelled links. The history was 403 TB addressed, in 48,745 segments, which `7162b9ed` wrote. The largest team had 6,604, in 103 volumes and 12 single columns.
The peak memory was 5,265 MiB of 6,408. Without searches the nodes read 0.17 GB/s. Times are in ms.

### How long it took

The limit is three rounds of reads at 30-100 ms, with two copies of each. A burst is sent over 3 s.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600 | 255 | 664 | 414 | 4116 | 0 | 0 | 1.8 | 3.0 | 4.8 |
| burst 2: 600 | 237 | 640 | 402 | 4067 | 0 | 0 | 1.8 | 3.0 | 6.0 |
| burst 3: 600 | 235 | 540 | 375 | 3007 | 0 | 0 | 1.8 | 3.0 | 4.5 |
| burst 4: 600 | 229 | 541 | 449 | 5153 | 0 | 0 | 1.7 | 3.0 | 7.9 |
| burst 5: 600 | 237 | 859 | 375 | 2418 | 0 | 0 | 1.7 | 3.0 | 4.6 |
| burst 6: 900 | 262 | 1107 | 507 | 5856 | 0 | 6 | 1.9 | 3.1 | 6.7 |
| **5 bursts of 600** | 240 | 669 | 406 | 5153 | 0 | 0 | 1.8 | 3.0 | 7.9 |

### What the machines did, up to the 90%

These are cores of the median node's two. *Sending* is all that was busy outside the node's process.

| when | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle at the 10% | most taken |
|---|---|---|---|---|---|---|---|---|
| at rest | 0.04 | 0.07 | 0.04 | 1.90 | 0 | 0 | 1.64 | node27 0.82 |
| ingest, 0-32 s | 0.54 | 0.33 | 0.12 | 0.99 | 6 | 18 | 0.60 | node103 1.18 |
| ingest, 32-65 s | 0.54 | 0.32 | 0.13 | 0.95 | 8 | 17 | 0.60 | node103 1.17 |
| burst 1 | 0.69 | 0.40 | 0.12 | 0.67 | 10 | 25 | 0.25 | node103 1.08 |
| burst 2 | 0.66 | 0.39 | 0.09 | 0.77 | 7 | 25 | 0.28 | node78 1.28 |
| burst 3 | 0.71 | 0.40 | 0.10 | 0.72 | 13 | 25 | 0.28 | node103 0.94 |
| burst 4 | 0.64 | 0.39 | 0.12 | 0.76 | 7 | 24 | 0.31 | node59 0.93 |
| burst 5 | 0.65 | 0.39 | 0.12 | 0.71 | 12 | 24 | 0.26 | node27 1.18 |
| burst 6 | 0.73 | 0.41 | 0.17 | 0.61 | 8 | 27 | 0.21 | node103 1.16 |

### Why the last ones were last

These are means of the slowest 3%. With *client*, the stages up to *other* add up to *all*, and so do the four waits from *store* to *cpu*.

| searches | all | client | routing | barrier | tails | direct. | segments | other | store | transit | retries | cpu | nodes | tries | rounds | kinds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1, top 20s | 664 | 215 | 35 | 84 | 4 | 37 | 277 | 9 | 219 | 184 | 18 | 28 | 10 | 1.0 | 2.1 | rare-phrase ×5, boolean ×4, id ×4 |
| burst 2, top 20s | 658 | 53 | 37 | 1 | 10 | 65 | 478 | 13 | 395 | 94 | 39 | 77 | 21 | 1.1 | 3.6 | passage ×8, id ×5, boolean ×2 |
| burst 3, top 20s | 525 | 57 | 50 | 1 | 0 | 78 | 329 | 9 | 326 | 73 | 35 | 33 | 10 | 1.0 | 3.2 | passage ×9, id ×4, rare-phrase ×4 |
| burst 4, top 20s | 590 | 34 | 36 | 1 | 3 | 78 | 424 | 12 | 429 | 79 | 19 | 29 | 17 | 1.1 | 4.4 | passage ×7, rare-phrase ×4, boolean ×3 |
| burst 5, top 20s | 806 | 170 | 17 | 392 | 8 | 28 | 183 | 6 | 146 | 445 | 11 | 33 | 15 | 1.1 | 2.6 | passage ×5, id ×4, common-phrase ×3 |
| burst 6, top 20s | 1055 | 371 | 114 | 283 | 13 | 42 | 221 | 9 | 140 | 394 | 110 | 41 | 12 | 1.6 | 2.2 | passage ×9, absent ×5, boolean ×3 |
| burst 1, counts | 3649 | 7 | 9 | 0 | 0 | 161 | 3445 | 26 | 3508 | 63 | 0 | 71 | 81 | 1.0 | 8.5 | passage ×1, rare-phrase ×1 |
| burst 2, counts | 3886 | 10 | 44 | 12 | 0 | 141 | 3660 | 20 | 3678 | 100 | 11 | 87 | 43 | 1.0 | 6.5 | rare-phrase ×2 |
| burst 3, counts | 2997 | 4 | 9 | 5 | 0 | 165 | 2773 | 40 | 2850 | 60 | 7 | 75 | 81 | 1.0 | 4.5 | boolean ×1, rare-phrase ×1 |
| burst 4, counts | 5075 | 12 | 7 | 6 | 0 | 139 | 4893 | 18 | 4483 | 33 | 0 | 547 | 42 | 1.0 | 9.0 | boolean ×2 |
| burst 5, counts | 2268 | 19 | 227 | 3 | 0 | 324 | 1638 | 56 | 1600 | 86 | 216 | 346 | 83 | 1.0 | 5.5 | boolean ×1, passage ×1 |
| burst 6, counts | 5232 | 10 | 11 | 11 | 0 | 100 | 5017 | 83 | 3442 | 67 | 881 | 832 | 55 | 1.0 | 12.0 | rare-phrase ×3 |

### What each burst added

This is by the nodes' counters, less their rate in the 5 s before. *In all* leaves out seals, merges and the reads of second copies.

| burst | s | in all: CPU-s | reads | GB | noise, CPU-s | pages: CPU-s | reads | GB | scans: CPU-s | reads | GB | second copies | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600 | 5 | 39.9 | 48855 | 1.78 | 10.4 | 18.1 | 29813 | 0.80 | 13.5 | 19717 | 1.16 | 28800 | 0.71 |
| burst 2: 600 | 7 | 50.0 | 41043 | 2.45 | 16.2 | 19.6 | 31075 | 1.14 | 15.3 | 9644 | 1.12 | 29003 | 0.83 |
| burst 3: 600 | 5 | 41.0 | 45283 | 1.77 | 6.1 | 18.0 | 28987 | 0.75 | 13.1 | 16309 | 1.18 | 26751 | 0.69 |
| burst 4: 600 | 8 | 44.7 | 57439 | 2.51 | 15.9 | 21.4 | 30825 | 1.06 | 18.7 | 27305 | 1.63 | 29443 | 0.78 |
| burst 5: 600 | 5 | 49.1 | 41634 | 1.60 | 5.9 | 17.9 | 28879 | 0.99 | 13.4 | 13314 | 0.88 | 26690 | 0.70 |
| burst 6: 900 | 7 | 60.9 | 56650 | 2.69 | 13.4 | 32.3 | 50225 | 1.52 | 14.8 | 6229 | 1.15 | 43136 | 1.19 |

### What each kind cost

| kind | searches | median ms | p99 | first reads | MB | CPU ms | segments | rounds | nodes | most: first reads | MB | CPU ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| absent | 450 | 125 | 413 | 9 | 0.20 | 7.7 | 0 | 1.0 | 10.7 | 118 | 4 | 72 |
| boolean | 450 | 87 | 703 | 27 | 1.49 | 26.3 | 4 | 0.9 | 12.3 | 1380 | 204 | 1672 |
| common-phrase | 450 | 63 | 617 | 5 | 0.11 | 9.9 | 2 | 0.2 | 11.1 | 53 | 5 | 49 |
| id | 450 | 297 | 723 | 22 | 0.71 | 13.5 | 1 | 3.0 | 11.4 | 58 | 4 | 53 |
| passage | 450 | 328 | 727 | 137 | 5.62 | 51.6 | 9 | 3.0 | 12.0 | 1525 | 244 | 947 |
| rare-phrase | 450 | 298 | 688 | 70 | 3.61 | 43.4 | 15 | 2.7 | 15.9 | 325 | 113 | 285 |
| absent, counted | 50 | 143 | 2311 | 9 | 0.13 | 12.3 | 0 | 1.0 | 11.3 | 16 | 0 | 33 |
| boolean, counted | 50 | 754 | 5153 | 557 | 72.30 | 746.6 | 2844 | 3.5 | 36.4 | 7296 | 657 | 6633 |
| common-phrase, counted | 50 | 466 | 4506 | 317 | 8.97 | 241.0 | 2743 | 3.0 | 34.5 | 6396 | 101 | 1673 |
| id, counted | 50 | 348 | 1437 | 25 | 0.65 | 19.8 | 1 | 3.2 | 11.8 | 56 | 3 | 39 |
| passage, counted | 50 | 501 | 4116 | 724 | 18.66 | 248.2 | 1024 | 3.5 | 19.7 | 17028 | 445 | 3747 |
| rare-phrase, counted | 50 | 418 | 4442 | 351 | 28.36 | 323.3 | 1556 | 3.7 | 27.8 | 3830 | 180 | 2107 |

## Larger and narrowed bursts

This and the next two runs are of `1d85b2c6`, on the same machines. In this one the hosts took 0.25 cores of each node, or twice as much as in the main job's. All 10,050 answers were right, and no span was lost. **150 searches of the largest burst got no answer in 30 s.**

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no ingest | 242 | 413 | 313 | 1562 | 0 | 0 | 1.7 | 2.9 | 3.6 |
| burst 2: 600 | 281 | 732 | 526 | 11163 | 0 | 12 | 1.8 | 3.2 | 12.4 |
| burst 3: 600 | 252 | 586 | 512 | 2935 | 0 | 0 | 1.8 | 3.0 | 4.2 |
| burst 4: 600 | 276 | 717 | 540 | 4098 | 0 | 3 | 1.8 | 3.0 | 5.9 |
| burst 5: 600, no counts | 255 | 665 |  |  | 0 | 0 | 1.7 | 3.0 | 3.4 |
| burst 6: 600, narrowed | 526 | 3544 | 3342 | 17932 | 0 | 129 | 2.3 | 4.6 | 18.5 |
| burst 7: 1200 | 332 | 1051 | 1414 | 9050 | 0 | 111 | 2.0 | 3.2 | 9.4 |
| burst 8: 1800 | 1320 | 6594 | 7317 | 18658 | 0 | 956 | 3.4 | 7.6 | 19.1 |
| burst 9: 3600 | 3614 | 12747 | 16516 | 30000 | 150 | 9720 | 6.0 | 13.4 | 33.0 |
| **3 bursts of 600** | 270 | 702 | 533 | 11163 | 0 | 15 | 1.8 | 3.2 | 12.4 |

## Faults

All 5,399 answers were right, and no span was lost. One count got no answer in 30 s. The cluster began with 90 nodes. The slow store had a round trip of 2 s, which the store played itself. The restart took eleven nodes at a time, and had reached at least 38 when its 130 s were up.
*Live* is the p99 of the top 20s that were first sent to a node without a fault. The goals are 450 ms for one node and 1,000 for a zone, **and all are missed.** A plain burst takes 669.

| burst | machines out | live | all | slowest count | no answer | ingest, % of its rate | in its worst period | worst p99, ms | the others' MB/s | others that were sick | that lost weight | failed jobs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, add 90-99 | 10 | 684 | 684 | 5062 | 0 | 99 | 97 | 1250 | 2008.9 | 0 | 7 | 0 |
| burst 2: 600, kill 40 | 1 | 803 | 888 | 15573 | 0 | 100 | 97 | 1400 | 913.2 | 0 | 5 | 0 |
| burst 3: 600, freeze 41 | 1 | 830 | 957 | 6484 | 0 | 100 | 99 | 800 | 88.1 | 0 | 6 | 0 |
| burst 4: 600, starve 42 | 1 | 842 | 842 | 7620 | 0 | 100 | 99 | 1100 | 72.9 | 0 | 6 | 0 |
| burst 5: 600, slow 5 | 1 | 7520 | 7520 | 9933 | 0 | 94 | 82 | 2250 | 65.1 | 0 | 4 | 0 |
| burst 6: 600, freeze zone1 | 33 | 2236 | 2902 | 24289 | 0 | 100 | 82 | 19950 | 41.5 | 0 | 11 | 15 |
| burst 7: 600 | 0 | 1430 | 1430 | 5550 | 0 | 98 | 96 | 1850 | 134.7 | 0 | 18 | 0 |
| burst 8: 600, restart all | 14 | 4455 | 4455 | 19193 | 0 | 98 | 94 | 3350 | 100.7 | 0 | 13 | 0 |
| burst 9: 600, restart all | 38 | 1979 | 2125 | 30000 | 1 | 100 | 94 | 10800 | 58.7 | 0 | 12 | 0 |

- **No failure set off reloads.** Adding ten nodes did: the others fetched about 80 GB, or a fifth of all tables, and that ran on through the next burst.
- One frozen node now costs 830 ms, where it cost 2,498.
- **With one slow store machine no node was sick and no job failed,** but a third to a half of all pages need any one endpoint. A read is given up at 2 s, just as its answer comes, so those pages took several tries.
- A frozen zone still holds acknowledgments up for 20 s, and stand-ins read 12 GB for counts. The burst after its return took 1,430 ms.
- During the restart's first burst one store machine had a round trip of 205 ms, which was not planned.

## A store like S3

With [`--like-s3`](like-s3.md): TLS, a median of 30 ms with a heavy tail, and 5,500 reads a second for each of the twelve. All 2,700 answers were right. The first burst took 1.2 times the second and **1.8 times** the third, against a goal of 1.5, but its slowest pages waited for barriers and not for the store.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600 | 229 | 1164 | 701 | 2872 | 0 | 0 | 1.9 | 3.0 | 5.0 |
| burst 2: 600 | 231 | 994 | 745 | 3634 | 0 | 4 | 1.8 | 3.1 | 5.8 |
| burst 3: 600 | 212 | 658 | 624 | 5592 | 0 | 4 | 1.7 | 3.0 | 5.8 |
| burst 4: 900 | 316 | 1465 | 1176 | 10898 | 0 | 47 | 2.0 | 3.3 | 12.7 |
| **3 bursts of 600** | 225 | 983 | 648 | 5592 | 0 | 8 | 1.9 | 3.1 | 5.8 |

## The first run, before any mending

It is of `a6216239`, with 406 TB addressed, 1.5 GB/s of ingest, 12 stores and 22 load machines, and took 75 core-hours. **All 4,800 answers were right, none was missing, and all 6,599,975 acknowledged spans were there.** No goal for time was met.
Each fault began a second into its burst and lasted 12 s. Twelve nodes ran `perf`, and twenty had their pools at `SCHED_IDLE` for a comparison.

| Burst | Goal, ms | Top 20s: median | p99 | Counts: median; slowest | Nodes that the largest team's median page called | Why the last were last |
|---|---|---|---|---|---|---|
| 600 | 330 | 303 | 764 | 523; 13,352 | 26 | The store, 386 ms; transit, 126 |
| A node killed | 450 | 302 | 915 | 551; 7,281 | 58 | Retries, 222 ms |
| A node frozen | 450 | 280 | 2,498 | 779; 8,929 | 36 | All were one team's, and waited 2 s for a tail to be rebuilt |
| A zone frozen | 1,000 | 579 | 2,591 at live nodes | 6,677; 20,367 | 37 | Earlier tries, 987 ms; tails, 850 |
| 600, after its return | 330 | 408 | 1,710 | 1,610; 7,405 | 100 | CPU, 507 ms; retries, 312 |
| 1,800 | 400 | 750 | 4,393 | 2,214; 12,763 | 73 | 48 of 49 were the largest team's, refused three times at its doors |

- **A fault widens a team for minutes.** A writer that has stalled gets its backlog at once, takes that for the team's rate, and has the ledger triple its writers. Every page then calls them all, and so meets the slowest machine.
- With the zone frozen, ingest fell to 1,114 MB/s and acknowledgments took 17 s. It had caught up 20 s later. The burst read 20 GB, mostly for counts on stand-ins.
- In ingest alone, a node's event loop took 0.34 cores and its pool 0.18. The tunnel took 0.12, and the kernel's threads for the disk about 0.11. Zstd was the largest single cost.

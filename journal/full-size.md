# The main job at its full size, after the first mending

## The question

[Release 0.4.0 fails the main job](full-size-0.4.md) through a loop that one machine does not show: load slows nodes, their work moves, and the fetching that follows is more load.
Nor has one machine the tunnels and the stores' links that counts fill. With tables that follow one plan, counts that are done once and pages that go first:
does ingest keep 1.5 GB/s, is every search answered, and is the top 20s' p99 under 1 s? A smaller cluster would have other homes, and fewer segments for each count, so this takes all 100 nodes.

## The answer

**Ingest keeps its rate and all answers are right, but pages are not yet under 1 s, and one count in 180 got no answer.** The tables follow below.

| | Asked for | 0.4.0 | First run | Second run |
|---|---|---|---|---|
| Top 20s' p99, s | under 1; the limit is 0.28 | over 30 | over 30 | **2.0**; then 5.9 and 8.2 beside a slow store |
| No answer, of 1,800 | 0 | 198 | 441 | **1** |
| Wrong answers; lost spans | 0 | 0; not counted | not judged | 0; 0 |
| Ingest, MB/s | 1,500 | 900-1,400 | 1,071 | 1,501 |
| GB that a burst adds, without second copies | 22 | 90-138, without ingest | | **23.6, 25.1** and 16.2 |
| That, against what its answers needed | 1.3 times | 6-8 | | 1.05, **1.8** and **1.4** |
| Reads without searches, against an empty cluster's 0.18 GB/s | 1.5 times | 3-28 | 1.5, after 6.4 at first | 1.3 |
| A cold start | | 1.6 TB in 8 minutes | 0.4 TB in 3 | 0.4 TB in 2.5 |

The three runs had different machines and rigs, so only large differences mean anything. The second burst's ratio includes the count that failed, whose bytes no answer reports.

### What the first run showed

The reloads were gone: fetching ahead read 0.4-1.5 GB in 32 s, all of it new segments' tables. **Yet the job failed as badly as before, so the reloads had not been the only cause.** The counters by cause found three more.

1. **Writers loaded old segments' fingerprints,** 30 GB and 178 CPU-s in ingest's first 32 s. Each took 52 MB for each team into a budget of 210. That made the first timeouts. Now only new and missed ones are loaded ([one-plan](one-plan.md)).
2. **A resend cost each voter 7 ms,** so the timeouts stopped the largest team's ledger group for 80 s ([resends-in-the-ledger](resends-in-the-ledger.md)).
3. **One node's window for scans stayed at its least,** and every count waited for it ([pages-before-scans](pages-before-scans.md)).

All three were mended together, so the second run does not say what each gains. In it the lookups fell to 0.2 GB, and no ledger group stood still.

### What stands in the way

In the second run's first burst, with no store slow, 85 of 540 pages took over 1 s.

1. **The store's door refuses pages.** It refused 69 of them, on a third of the nodes, and about as many in the burst without counts. The store itself limited nothing. A node's one throttle takes a queue on any connection for a full link, and one slow endpoint is enough.
   That is also why the later bursts took 6-8 s. The throttle must be for each endpoint.
2. **The nodes are full.** Pages that were never refused still had a p99 of 1.95 s. Ingest takes 1.15 of a node's two cores with its tunnel and what the host withholds, and the burst left the median node 0.31 idle, and every tenth under 0.10.
   A page of the largest team waited 159 ms for the CPU and 159 in transit, beside 180 for the store. So each node needs less to do: the counts' 200 CPU-s and 12-23 GB, and ingest's plumbing.
3. **A page of the largest team called 90 nodes** in the first burst, and 40 in the last. It waits for the slowest, and some lose over a core to their host. Twenty are its writers. The rest are probably keepers of new filters, since a team that has just begun to send has not merged those yet. That was not traced.
4. **One count can be half of a burst.** A passage read 11.6 GB, and the boolean that failed 11.4 GB in the first run. No scheduler brings such a burst under 22 GB; [format 7](format-7.md) must.
5. **Tails are rebuilt 1,100-4,100 times in a burst,** against 4 in the half minute before. They may be standbys, which a searched team gets. Neither their cause nor their cost was measured.
6. **Ordinary ingest has a fifth of all weight taken away,** also on an empty cluster. Tables no longer move for that, but writers do. Acknowledgments took 5-14 s in the first 40 s, where the empty cluster needed 10 s to settle.

The two runs and the control took 188 core-hours. Nodes and load machines were given back between the runs, and the rig stayed on the stores.

## The first run, and an empty cluster as its control

Both are of `1483ea93`, with [`scale/job.sh`](one-command.md), one after the other on the same machines: 100 nodes of two cores and 8 GiB with 16 GB of disk cache, 12 stores and 18 load machines.
They were virtual, on shared hosts, with tunnelled links. The history was 406 TB addressed, in 49,302 segments, of which the largest team had 6,680. That is a little more than release 0.4.0 had, since the rig was built anew.
Rows that begin with *empty* are the control's.

**The run with history has no verdict on its answers or its acknowledged spans.** The checks had run, but the command crashed while it made its last table, on a bug of its own. These figures are from the table that it wrote after the last burst.
In the control, all 600 answers were checked whole and were right, and all 923 lanes held their acknowledged spans.

The nodes' peak memory was 5,074 MiB of 6,408 with history, and 1,499 without. Filling the caches read 404 GB, and ended 172 s after the nodes' upgrade.

### How long it took

Times are in ms, and a failure counts as 30 s. The limit of the p99 is 270-280 ms: three rounds of reads at 30-100 ms, with two copies of each. A burst is sent over 3 s.

| searches | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600, no counts, no ingest | 270 | 632 |  |  | 0 | 0 | 1.8 | 2.9 | 3.4 |
| burst 2: 600, no ingest | 354 | 1073 | 644 | 30000 | 1 | 20 | 2.2 | 3.2 | 32.1 |
| burst 3: 600 | 4520 | 30000 | 21098 | 30000 | 201 | 3974 | 7.8 | 32.2 | 33.0 |
| burst 4: 600 | 680 | 30000 | 3993 | 30000 | 95 | 2121 | 2.7 | 31.1 | 33.0 |
| burst 5: 600 | 2176 | 30000 | 28565 | 30000 | 145 | 3580 | 4.6 | 31.6 | 33.0 |
| burst 6: 600, no counts | 2649 | 30000 |  |  | 129 | 3703 | 4.7 | 31.4 | 33.0 |
| **3 bursts of 600** | 1814 | 30000 | 17956 | 30000 | 441 | 9675 | 7.8 | 32.2 | 33.0 |
| empty: burst 1: 600 | 162 | 442 | 255 | 656 | 0 | 0 | 1.7 | 2.8 | 3.3 |

### What the machines did, up to the 90%

These are cores of the median node's two. *Sending* is all that was busy outside the node's process, which is mostly the tunnel. Watching took 0.01 at most.

| when | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle of the fullest load machine |
|---|---|---|---|---|---|---|---|
| at rest | 0.03 | 0.05 | 0.03 | 1.92 | 0 | 0 | 1.87 |
| burst 1 | 0.13 | 0.18 | 0.08 | 1.62 | 1 | 6 | 1.81 |
| burst 2 | 0.61 | 0.24 | 0.08 | 1.02 | 11 | 13 | 1.77 |
| ingest, 0-32 s | 0.67 | 0.55 | 0.20 | 0.45 | 8 | 40 | 0.03 |
| ingest, 32-65 s | 0.75 | 0.55 | 0.19 | 0.45 | 11 | 34 | 0.45 |
| burst 3 | 0.78 | 0.65 | 0.31 | 0.21 | 9 | 41 | 0.35 |
| burst 4 | 0.77 | 0.57 | 0.21 | 0.37 | 10 | 37 | 0.51 |
| burst 5 | 0.84 | 0.60 | 0.27 | 0.23 | 12 | 46 | 0.04 |
| burst 6 | 0.89 | 0.59 | 0.27 | 0.18 | 11 | 48 | 0.08 |
| empty: at rest | 0.01 | 0.05 | 0.02 | 1.93 | 0 | 0 | 1.74 |
| empty: ingest, 0-30 s | 0.50 | 0.38 | 0.13 | 0.88 | 9 | 22 | 0.18 |
| empty: ingest, 30-60 s | 0.55 | 0.39 | 0.13 | 0.84 | 11 | 24 | 0.18 |
| empty: burst 1 | 0.65 | 0.40 | 0.13 | 0.61 | 9 | 25 | 0.12 |

The stores had 2.2 of their eight cores idle or more. Their median round trips were 8-15 ms in both runs, and none stood out in the timed phases.

### Why the last ones were last

These are means in ms, of the slowest 3% of the answered searches. *Client* is the time before the answering node began, such as earlier tries. The four waits add up to the rest.

| searches | all | client | store | transit | retries | CPU | tries | rounds | teams, by rank from 0 | first refused as |
|---|---|---|---|---|---|---|---|---|---|---|
| burst 1, top 20s | 658 | 69 | 400 | 96 | 65 | 29 | 1.1 | 4.4 | 5 ×3, 17 ×3, 0 ×1 |  |
| burst 2, top 20s | 1248 | 445 | 418 | 134 | 188 | 63 | 1.8 | 4.1 | 0 ×5, 4 ×2, 3 ×1 | overloaded ×5 |
| burst 3, top 20s | 19024 | 17301 | 22 | 383 | 0 | 1318 | 14.1 | 0.9 | 11 ×9, 2 ×1, 4 ×1 | overloaded ×11 |
| burst 4, top 20s | 20068 | 18277 | 4 | 1715 | 0 | 71 | 12.4 | 0.7 | 8 ×7, 34 ×4, 6 ×2 | its ledger group had no leader |
| burst 5, top 20s | 21389 | 19850 | 32 | 186 | 251 | 1070 | 16.6 | 2.0 | 2 ×10, 11 ×2, 1 ×1 | overloaded ×13 |
| burst 6, top 20s | 21415 | 20079 | 137 | 251 | 472 | 476 | 16.7 | 2.8 | 2 ×13, 0 ×2 | overloaded ×15 |
| burst 2, counts | 28988 | 15853 | 13089 | 20 | 0 | 27 | 4.0 | 3.5 | 0 ×2 | overloaded ×2 |
| burst 3, counts | 28450 | 26636 | 1573 | 166 | 17 | 58 | 8.0 | 1.0 | 4 ×2 | overloaded ×2 |
| burst 4, counts | 17901 | 15395 | 0 | 2362 | 0 | 144 | 4.5 | 2.5 | 8 ×1, 39 ×1 | its ledger group had no leader |
| burst 5, counts | 28565 | 26495 | 101 | 183 | 0 | 1787 | 12.0 | 3.0 | 1 ×1 | overloaded ×1 |
| empty: burst 1, top 20s | 421 | 43 | 198 | 96 | 0 | 84 | 1.0 | 2.4 | 0 ×12, 1 ×3, 19 ×1 |  |
| empty: burst 1, counts | 592 | 63 | 386 | 70 | 0 | 73 | 1.0 | 3.5 | 0 ×1, 6 ×1 |  |

### What it cost

A burst counts until its last search had ended, with the ingest beside it. All gigabytes include second copies.

| when | s | stores: reads | GB | nodes: CPU-s | GB of second copies | GB in vain | CPU-s in vain | answers: first reads | second copies | GB | CPU-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| burst 1 | 4 | 67961 | 2.01 | 47.5 | 0.83 | 0.60 | 3.0 | 26275 | 23464 | 1.10 | 13.1 |
| burst 2 | 33 | 394731 | 30.07 | 639.3 | 0.73 | 20.75 | 218.3 | 182061 | 19326 | 13.59 | 187.7 |
| ingest, 0-32 s | 32 | 137764 | 36.75 | 2171.7 | 3.11 | 0.06 | 99.2 |  |  |  |  |
| ingest, 32-65 s | 33 | 68327 | 8.92 | 2461.9 | 0.19 | 0.00 | 144.7 |  |  |  |  |
| burst 3 | 33 | 339578 | 21.89 | 2570.2 | 1.25 | 13.66 | 419.9 | 52195 | 3266 | 3.97 | 43.5 |
| burst 4 | 33 | 379860 | 21.67 | 2510.9 | 1.61 | 7.31 | 327.5 | 103280 | 12394 | 4.92 | 68.2 |
| burst 5 | 33 | 343777 | 23.61 | 2739.9 | 0.87 | 10.14 | 347.1 | 36163 | 4540 | 1.16 | 24.3 |
| burst 6 | 33 | 217505 | 19.08 | 2900.1 | 0.98 | 1.95 | 231.6 | 21625 | 5916 | 0.62 | 15.1 |
| empty: ingest, 0-30 s | 30 | 34986 | 1.37 | 1517.7 | 0.02 | 0.00 | 0.6 |  |  |  |  |
| empty: ingest, 30-60 s | 30 | 49053 | 5.37 | 1662.8 | 0.14 | 0.00 | 0.0 |  |  |  |  |
| empty: burst 1 | 4 | 17253 | 1.08 | 263.5 | 0.17 | 0.06 | 0.3 | 5532 | 4159 | 0.26 | 8.0 |

The nodes' CPU-s by cause:

| when | ingest | lookup | seal | merge | page | scan | prefetch | upkeep | other |
|---|---|---|---|---|---|---|---|---|---|
| burst 1 | 0 | 0 | 0 | 0 | 20 | 0 | 0 | 1 | 26 |
| burst 2 | 0 | 0 | 0 | 0 | 53 | 308 | 1 | 5 | 272 |
| ingest, 0-32 s | 873 | 178 | 55 | 3 | 20 | 1 | 1 | 10 | 1030 |
| ingest, 32-65 s | 941 | 60 | 136 | 44 | 21 | 0 | 3 | 14 | 1243 |
| burst 3 | 792 | 34 | 108 | 44 | 249 | 91 | 2 | 16 | 1235 |
| burst 4 | 781 | 53 | 107 | 69 | 189 | 129 | 2 | 18 | 1163 |
| burst 5 | 826 | 75 | 230 | 54 | 209 | 144 | 4 | 20 | 1178 |
| burst 6 | 844 | 97 | 275 | 175 | 202 | 35 | 5 | 25 | 1243 |
| empty: ingest, 0-30 s | 645 | 2 | 71 | 21 | 4 | 1 | 1 | 1 | 773 |
| empty: ingest, 30-60 s | 603 | 3 | 171 | 103 | 4 | 2 | 5 | 2 | 771 |
| empty: burst 1 | 78 | 0 | 53 | 16 | 8 | 3 | 1 | 0 | 105 |

The gigabytes that they read, by cause:

| when | lookup | merge | page | scan | prefetch | upkeep | copy |
|---|---|---|---|---|---|---|---|
| burst 1 | 0.0 | 0.0 | 1.1 | 0.0 | 0.1 | 0.0 | 0.8 |
| burst 2 | 0.0 | 0.0 | 1.5 | 27.4 | 0.4 | 0.0 | 0.7 |
| ingest, 0-32 s | 29.6 | 0.1 | 0.0 | 0.0 | 0.4 | 0.0 | 3.1 |
| ingest, 32-65 s | 5.9 | 1.2 | 0.0 | 0.0 | 1.5 | 0.0 | 0.2 |
| burst 3 | 3.1 | 1.2 | 7.9 | 7.5 | 0.8 | 0.0 | 1.2 |
| burst 4 | 6.8 | 1.6 | 3.0 | 7.3 | 1.2 | 0.1 | 1.6 |
| burst 5 | 7.7 | 1.4 | 2.2 | 9.0 | 2.0 | 0.1 | 0.9 |
| burst 6 | 7.6 | 5.0 | 2.3 | 0.2 | 2.7 | 0.1 | 1.0 |
| empty: ingest, 0-30 s | 0.1 | 0.6 | 0.0 | 0.0 | 0.7 | 0.0 | 0.0 |
| empty: ingest, 30-60 s | 0.1 | 2.5 | 0.0 | 0.0 | 2.5 | 0.0 | 0.1 |
| empty: burst 1 | 0.0 | 0.4 | 0.2 | 0.1 | 0.3 | 0.0 | 0.2 |

### Ingest

With history it took **1,071 MB/s** of 1,500 for 222 s, and the control took 1,502 for 65 s. Acknowledgments are timed from when their requests were due. The nodes' weights add up to 1,600 when all are well.
A load machine has one request in flight for each of its agents at most, so requests that are stuck hold the others back. With history, a generator also lagged by up to 68 s.

| from second | MB/s | p50 ms | p99 ms | refusals | the stores gave, GB/s | sum of least weights | unsealed MB | bursts |
|---|---|---|---|---|---|---|---|---|
| 0 | 969 | 1650 | 6200 | 1925 | 2.20 | 1280 | 9747 |  |
| 10 | 1358 | 1000 | 13600 | 12374 | 0.81 | 1172 | 22498 |  |
| 20 | 1252 | 950 | 21900 | 15576 | 0.61 | 1115 |  |  |
| 30 | 1179 | 550 | 25600 | 15125 | 0.25 | 1144 |  |  |
| 40 | 797 | 250 | 25700 | 6063 | 0.32 | 1215 |  |  |
| 50 | 688 | 165 | 20750 | 2258 | 0.26 | 1213 |  |  |
| 60 | 513 | 300 | 7300 | 297 | 0.53 | 1240 |  | 3 |
| 70 | 534 | 550 | 10600 | 898 | 0.77 | 1255 |  | 3 |
| 80 | 527 | 700 | 16550 | 2859 | 0.51 | 1267 |  | 3 |
| 90 | 556 | 550 | 20350 | 5002 | 0.58 | 1237 |  | 3 |
| 100 | 483 | 300 | 8850 | 1457 | 0.68 | 1211 |  | 4 |
| 110 | 490 | 450 | 77400 | 5647 | 0.78 | 1216 |  | 4 |
| 120 | 1528 | 54450 | 92750 | 5114 | 0.50 | 1194 | 34811 | 4 |
| 130 | 1841 | 27950 | 93950 | 21001 | 0.44 | 1190 | 46314 | 4 |
| 140 | 1732 | 15900 | 99250 | 33163 | 0.65 | 1190 | 53459 | 5 |
| 150 | 1485 | 6200 | 100600 | 42486 | 0.94 | 1219 | 57337 | 5 |
| 160 | 1329 | 5300 | 102500 | 54542 | 0.58 | 1230 | 54956 | 5 |
| 170 | 1366 | 4100 | 101550 | 59546 | 0.47 | 1252 | 51146 | 5 |
| 180 | 1296 | 4200 | 108450 | 61583 | 0.61 | 1221 | 44763 | 6 |
| 190 | 1210 | 3050 | 115050 | 61147 | 0.64 | 1218 | 43448 | 6 |
| 200 | 1307 | 2500 | 118250 | 74858 | 0.53 | 1221 | 43389 | 6 |
| 210 | 1275 | 1750 | 121300 | 66570 | 0.50 | 1232 |  | 6 |
| empty: 0 | 1498 | 250 | 3550 | 721 | 0.00 | 1272 | 14579 |  |
| empty: 10 | 1507 | 85 | 400 | 1 | 0.03 | 1227 | 24995 |  |
| empty: 20 | 1495 | 88 | 350 | 0 | 0.10 | 1248 | 32691 |  |
| empty: 30 | 1503 | 87 | 350 | 0 | 0.17 | 1269 | 35014 |  |
| empty: 40 | 1500 | 89 | 400 | 0 | 0.17 | 1284 | 34013 |  |
| empty: 50 | 1498 | 89 | 500 | 0 | 0.20 | 1247 | 24189 |  |

## The second run

It is of `f3f686ca`, with the change to the link's window that became `f134c9f8`. The history, the options and the stores' machines were those of the first run, and the nodes and load machines were new ones. It had no bursts without ingest. The tables read as those above.

**All 2,399 answers were checked whole, and none was wrong.** One count of the largest team got no answer in 30 s. All 923 lanes held their acknowledged spans, which were 5,408,080.
A count that is open for many seconds may or may not see what is saved meanwhile, so the widest range that a total was allowed had 23,153 spans.

**One store of the twelve was slow,** which was not planned. Its host took three of its eight cores. Its median round trip was 301 ms in the second burst and 232 in the third, and a tenth of all its round trips took 270 ms or more. That figure was 6-18 ms for the others.

The nodes' peak memory was 4,965 MiB of 6,408. Filling the caches read 401 GB, and ended 150 s after the nodes' upgrade.

### Its searches

| searches, ms | top 20: median | p99 | counts: median | slowest | no answer | refusals | half had ended, s | 90% | all |
|---|---|---|---|---|---|---|---|---|---|
| burst 1: 600 | 520 | 2025 | 3555 | 19870 | 0 | 138 | 2.2 | 3.9 | 20.4 |
| burst 2: 600 | 583 | 5929 | 2403 | 30000 | 1 | 234 | 2.4 | 5.5 | 32.2 |
| burst 3: 600 | 711 | 8150 | 3267 | 20865 | 0 | 337 | 2.7 | 5.8 | 23.8 |
| burst 4: 600, no counts | 334 | 1759 |  |  | 0 | 101 | 2.0 | 3.2 | 5.0 |
| **3 bursts of 600** | 575 | 6490 | 3073 | 30000 | 1 | 709 | 2.7 | 5.8 | 32.2 |

### Its machines, up to the 90%

| cores of the median node | computing | sending | taken by the host | idle | disk busy, % | MB/s sent | idle of the fullest load machine | slowest store's round trip, ms |
|---|---|---|---|---|---|---|---|---|
| at rest | 0.03 | 0.07 | 0.04 | 1.90 | 0 | 0 | 1.87 | 4 |
| ingest, 0-32 s | 0.60 | 0.42 | 0.17 | 0.72 | 9 | 24 | 0.35 | 4 |
| ingest, 32-65 s | 0.59 | 0.40 | 0.12 | 0.83 | 10 | 25 | 0.55 | 5 |
| burst 1 | 0.90 | 0.54 | 0.21 | 0.31 | 20 | 37 | 0.50 | 35 |
| burst 2 | 0.78 | 0.53 | 0.20 | 0.41 | 15 | 32 | 0.30 | 301 |
| burst 3 | 0.82 | 0.52 | 0.22 | 0.39 | 15 | 34 | 0.27 | 232 |
| burst 4 | 0.70 | 0.48 | 0.11 | 0.65 | 14 | 33 | 0.36 | 55 |

### Its slowest 3%

| means, ms | all | client | store | transit | retries | CPU | tries | rounds | teams, by rank from 0 | first refused as |
|---|---|---|---|---|---|---|---|---|---|---|
| burst 1, top 20s | 1939 | 910 | 486 | 157 | 114 | 272 | 2.7 | 3.9 | 2 ×8, 0 ×4, 3 ×3 | overloaded ×8 |
| burst 2, top 20s | 6902 | 3438 | 3049 | 124 | 2 | 290 | 4.6 | 3.5 | 0 ×11, 34 ×2, 2 ×1 | overloaded ×8, not answered in time ×7 |
| burst 3, top 20s | 7643 | 3670 | 3399 | 109 | 232 | 232 | 5.4 | 2.7 | 0 ×11, 4 ×2, 5 ×1 | overloaded ×10, not answered in time ×6 |
| burst 4, top 20s | 1721 | 640 | 683 | 39 | 152 | 207 | 2.8 | 3.4 | 0 ×8, 7 ×2, 2 ×1 | overloaded ×9 |
| burst 1, counts | 19073 | 14553 | 2720 | 57 | 793 | 950 | 6.0 | 5.0 | 0 ×1, 1 ×1 | overloaded ×2 |
| burst 2, counts | 29642 | 26781 | 2593 | 116 | 0 | 152 | 10.5 | 4.0 | 0 ×2 | overloaded ×2 |
| burst 3, counts | 19792 | 8848 | 10191 | 73 | 0 | 680 | 8.0 | 8.0 | 2 ×1, 4 ×1 | overloaded ×1, the store failed ×1 |

### Its cost

The answers' figures include what they took over from earlier tries. In the first burst, what was in vain and what the answers report add up to more than was read, so some reads are counted as both.
The stretch of 32-65 s has 1.4 GB of scans, though no search ran in it. They are probably the first burst's, since counters are interpolated between readings. Without them it read 0.19 GB/s.

| when | s | stores: reads | GB | nodes: CPU-s | GB of second copies | GB in vain | CPU-s in vain | answers: first reads | second copies | GB | CPU-s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| ingest, 0-32 s | 32 | 40385 | 1.03 | 1887.5 | 0.00 | 0.00 | 28.6 |  |  |  |  |
| ingest, 32-65 s | 33 | 89030 | 7.74 | 1923.4 | 0.10 | 0.00 | 2.2 |  |  |  |  |
| burst 1 | 21 | 469888 | 29.72 | 1617.9 | 1.28 | 22.64 | 203.7 | 364405 | 16745 | 23.18 | 207.8 |
| burst 2 | 33 | 484824 | 34.16 | 2491.1 | 1.51 | 22.92 | 313.6 | 249488 | 15080 | 14.26 | 197.1 |
| burst 3 | 24 | 398079 | 22.93 | 1741.1 | 1.34 | 10.66 | 124.0 | 273428 | 15311 | 12.29 | 146.0 |
| burst 4 | 6 | 92691 | 4.44 | 403.8 | 0.75 | 0.58 | 3.9 | 37634 | 18587 | 1.35 | 21.0 |

The nodes' CPU-s by cause:

| when | ingest | lookup | seal | merge | page | scan | prefetch | upkeep | other |
|---|---|---|---|---|---|---|---|---|---|
| ingest, 0-32 s | 831 | 2 | 102 | 7 | 18 | 1 | 2 | 11 | 913 |
| ingest, 32-65 s | 666 | 7 | 195 | 118 | 19 | 13 | 4 | 19 | 883 |
| burst 1 | 435 | 3 | 178 | 63 | 54 | 218 | 2 | 13 | 651 |
| burst 2 | 662 | 4 | 251 | 141 | 90 | 310 | 4 | 19 | 1010 |
| burst 3 | 480 | 3 | 189 | 120 | 64 | 150 | 4 | 16 | 714 |
| burst 4 | 115 | 1 | 45 | 38 | 32 | 4 | 1 | 4 | 164 |

The gigabytes that they read, by cause:

| when | lookup | merge | page | scan | prefetch | upkeep | copy |
|---|---|---|---|---|---|---|---|
| ingest, 0-32 s | 0.1 | 0.2 | 0.0 | 0.0 | 0.7 | 0.0 | 0.0 |
| ingest, 32-65 s | 0.2 | 3.2 | 0.0 | 1.4 | 2.6 | 0.1 | 0.1 |
| burst 1 | 0.2 | 1.7 | 1.8 | 23.0 | 1.6 | 0.0 | 1.3 |
| burst 2 | 0.2 | 3.6 | 2.1 | 22.1 | 2.3 | 0.1 | 1.5 |
| burst 3 | 0.2 | 2.8 | 2.0 | 12.8 | 2.4 | 0.1 | 1.3 |
| burst 4 | 0.1 | 1.1 | 1.4 | 0.1 | 0.9 | 0.0 | 0.7 |

### Its ingest

It took **1,501 MB/s** of 1,500 for 174 s. Acknowledgments took 113 ms at the median, 3,850 at the p99 and 33,400 at most. A generator lagged by 2.8 s at most.

| from second | MB/s | p50 ms | p99 ms | refusals | the stores gave, GB/s | sum of least weights | unsealed MB | bursts |
|---|---|---|---|---|---|---|---|---|
| 0 | 1362 | 400 | 5000 | 1077 | 0.00 | 1329 | 13035 |  |
| 10 | 1558 | 118 | 8950 | 2249 | 0.03 | 1218 | 23723 |  |
| 20 | 1500 | 84 | 8100 | 1622 | 0.05 | 1234 | 32922 |  |
| 30 | 1580 | 87 | 14200 | 2513 | 0.22 | 1260 | 40380 |  |
| 40 | 1504 | 85 | 500 | 40 | 0.19 | 1306 | 37398 |  |
| 50 | 1496 | 84 | 450 | 152 | 0.23 | 1292 | 27709 |  |
| 60 | 1472 | 112 | 1050 | 34 | 0.89 | 1256 | 31809 | 1 |
| 70 | 1473 | 500 | 2950 | 238 | 1.99 | 1260 | 35983 | 1 |
| 80 | 1556 | 97 | 2550 | 213 | 0.35 | 1204 | 32950 | 1 |
| 90 | 1475 | 120 | 750 | 0 | 0.84 | 1214 | 37365 | 2 |
| 100 | 1433 | 450 | 3050 | 132 | 1.64 | 1221 | 40384 | 2 |
| 110 | 1571 | 173 | 2950 | 118 | 0.77 | 1219 | 37630 | 2 |
| 120 | 1501 | 94 | 600 | 5 | 0.44 | 1232 | 33350 | 2 |
| 130 | 1490 | 138 | 950 | 20 | 0.83 | 1247 | 35709 | 3 |
| 140 | 1513 | 171 | 2300 | 36 | 1.12 | 1241 | 33680 | 3 |
| 150 | 1521 | 94 | 2300 | 10 | 0.60 | 1238 | 33262 | 3 |
| 160 | 1493 | 85 | 350 | 0 | 0.63 | 1273 | 31193 | 4 |

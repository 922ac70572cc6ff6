# Against release 0.2.0

## The question

The scheduler, homes, the first wave, the write tick and the columns for grouped measures were each timed alone, and often on a busy machine. What do they gain and cost together?

Ingest no longer collapses on slow cores. On fast ones it takes a seventh less CPU, acknowledgments come later, and bursts are about as fast as before. Refusals in a surge have become slow.
[A later build, timed alone](#a-later-build-alone), missed the goal for the large burst on slow cores in all three runs.

## Method

There were two sittings, each on a fresh virtual machine of 32 AMD EPYC cores. Release builds ran in turn, 0.2.0 (`84bf9cd`) first, three times each with no warm-up. The newer harness drove both, and the data was in a tmpfs, so fsyncs cost nothing.

| sitting | build | cores 0-15 | cores 16-31, at the same time |
|---|---|---|---|
| 1 | `3616216` | slow cores | ingest alone |
| 2 | `b25e56b` | fast cores | a surge |

**The host had other tenants.** *Steal* is the seconds that all 32 cores together waited for it, in a run of about 160 s in the first sitting and 100 s in the second. Only the first pair of the first sitting had next to none.

Times are p99 in ms unless stated, and a burst's is that of its top 20s. In the twelve runs of `fleet`, no search failed, no checked answer was wrong, and every acknowledged span was accounted for.
The oracle checked 3,010-3,223 of 5,223 searches on slow cores, and about 2,050 of 4,450 on fast ones.

## Slow cores

The load is [the slow fleet's](../docs/harness.md#slow-cores), with the cores slowed by a separate program. *Acks* are those of the worst 10 s, without the first period and the stragglers after the load.

| | run | steal | each small burst | together | large | acks before it | in it | last 20 s | refusals of searches; writes | CPU-ms a MB |
|---|---|---|---|---|---|---|---|---|---|---|
| the goal | | | | 330 | 2,000 | 150 | 150 | 150 | | |
| 0.2.0 | 1 | 2 | 553; 871; 2,587; 7,077 | 5,910 | 25,471 | 23,850 | 32,800 | 42,000 | 5,659; 21,247 | 32.5 |
| | 2 | 35 | 1,452; 17,344; 8,949; 9,358 | 10,892 | 20,660 | 46,850 | 57,800 | 76,350 | 6,557; 34,819 | 35.1 |
| | 3 | 13 | 720; 645; 2,403; 7,009 | 3,593 | 24,827 | 20,100 | 31,900 | 55,550 | 6,473; 26,263 | 35.1 |
| `3616216` | 1 | 0 | 195; 229; 212; 250 | 223 | 1,408 | 108 | 151 | 82 | 1; 0 | 22.9 |
| | 2 | 106 | 316; 372; 1,459; 679 | 1,261 | 8,471 | 250 | 800 | 174 | 1,811; 7 | 33.9 |
| | 3 | 297 | 327; 2,019; 2,156; 701 | 2,019 | 12,925 | 400 | 1,200 | 300 | 2,902; 19 | 36.5 |

The new build met both goals for bursts in one run of three. Its figures worsen in the order of their steal, but three runs don't prove that this is the cause. It ended each run at the full rate of ingest, and 0.2.0 at 83-89%.
In the first 10 s its acks took 1,450-2,000, and those of 0.2.0 took 2,000-3,400. Its stragglers took 300-800.

0.2.0 did worse than in [its earlier sitting](scheduler.md#the-slow-fleet), where small bursts took 546-3,449. The load on the other half may be why, so the ratio between the builds should not be quoted.

## Ingest alone

Each load had three new nodes. The runs, and so their steal, are those above.

| | 0.2.0: run 1 | 2 | 3 | `3616216`: run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| a million small spans: CPU-s until acknowledged | 31.0 | 30.4 | 31.2 | 29.4 | 40.0 | 36.8 |
| until flushed and merged | 38.4 | 37.0 | 38.9 | 34.2 | 45.4 | 42.9 |
| seconds for each of those | 12.0; 20.0 | 12.3; 20.1 | 13.0; 20.4 | 11.3; 16.6 | 15.4; 20.6 | 14.2; 20.5 |
| MB stored; segments | 349; 7 | 349; 7 | 349; 7 | 360; 9 | 360; 9 | 360; 9 |
| `ingest --real`, 139 MB, twice: CPU-s | 3.0; 4.3 | 3.8; 3.0 | 3.1; 3.3 | 2.8; 2.9 | 3.9; 3.6 | 4.0; 4.4 |
| its load, MB/s | 288; 138 | 178; 295 | 277; 258 | 300; 279 | 222; 239 | 220; 187 |
| `ingest --size 3GB --seed 7719`: MB per CPU-second | 53.6 | 67.6 | 66.4 | 81.5 | 62.3 | 59.6 |
| its load, MB/s | 530 | 737 | 688 | 836 | 601 | 531 |
| single small spans, back to back: median; p99 | 2.1; 9.4 | 2.2; 9.8 | 2.1; 9.6 | 2.1; 9.3 | 1.8; 9.0 | 2.9; 11.7 |
| 30 ms apart | 2.6; 3.4 | 3.0; 4.0 | 2.9; 5.4 | 3.1; 4.4 | 3.2; 6.8 | 3.9; 10.5 |
| 150 ms apart | 2.7; 3.1 | 2.9; 3.5 | 3.1; 6.2 | 2.9; 4.2 | 3.1; 4.1 | 3.8; 5.6 |

The million are the spans of `experiments/measures/compare.py`, of 0.6 KB, from four Python senders in requests of 2,000. Single spans of that size came over one connection, for 4 s at each pace.
`ingest` gave its nodes nine cores. Both builds stored 9.7-10.0% of the real traces and 17.2-17.5% of the generated ones.

The columns were [suspected](grouped-measures.md) of adding a quarter to the cost of small spans. In the pair without steal the new build took 11% less, and in the others 23% and 10% more. It also left more segments, so it may have merged less.
The other two loads moved the same way from run to run, so nothing here singles out small spans, except that they store 3% more. The columns' own cost is still not known. The real traces are too few to show a difference.

## Fast cores

The slow fleet's command without `--slow-cores`, and with `--seconds 80 --burst-at 40,51,62,73 --searches 720,720,720,2160 --scan 3GB`.

| | run | steal | small bursts | large | counts: small; large | a top 20's `cpu_ms` in each burst | acks: best 10 s; worst | CPU-ms a MB |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 1 | 13 | 198 | 243 | 266; 274 | 0.9; 1.0; 1.2; 1.2 | 28; 87 | 25.4 |
| | 2 | 81 | 212 | 192 | 242; 207 | 0.9; 0.9; 1.2; 1.2 | 24; 85 | 24.0 |
| | 3 | 18 | 215 | 271 | 238; 272 | 0.8; 0.8; 1.4; 1.0 | 25; 78 | 23.4 |
| `b25e56b` | 1 | 0 | 185 | 257 | 199; 280 | 1.1; 1.1; 1.9; 1.2 | 61; 64 | 19.8 |
| | 2 | 28 | 191 | 255 | 251; 271 | 1.1; 1.2; 2.1; 1.3 | 59; 95 | 21.8 |
| | 3 | 21 | 195 | 249 | 224; 268 | 1.3; 1.2; 1.7; 1.4 | 58; 86 | 20.9 |

The replies' `cpu_ms` is a third higher, but it [now counts more](first-wave.md), so this doesn't say whether a search costs more. The processes' CPU for a search was not measured. The later acks fit [the write tick](write-tick.md).

## A surge

`stability surge`, with [the manual's options](../docs/harness.md#stability), beside those runs.

| | run | best answers a second | offered | answered a second; % of the best | answers: median; p99 | refusals: median; p99 | over 10 ms | acks: calm; in it |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 1 | 2,132 | 10x | 2,301; 108 | 530; 1,575 | 1.4; 62 | 5% | 92; 298 |
| | 2 | 3,049 | 10x | 1,903; 62 | 589; 1,590 | 3.4; 131 | 14% | 16; 531 |
| | 3 | 2,797 | 10x | 2,165; 77 | 544; 1,559 | 2.8; 72 | 10% | 19; 263 |
| `b25e56b` | 1 | 3,163 | 4.8x | 2,963; 94 | 81; 2,288 | 1.3; **3,884** | 39% | 45; 38 |
| | 2 | 3,190 | 4.4x | 2,708; 85 | 83; 2,102 | **455; 4,744** | 60% | 44; 41 |
| | 3 | 2,936 | 4.4x | 2,788; 95 | 66; 2,217 | **673; 4,146** | 58% | 47; 42 |

Ingest kept its rate in all six, and everything was normal within a second of the end. No span was missing, and no checked answer wrong.

**The builds did not get the same surge.** Slow refusals tie up the client's 10,000 connections, so the new build was offered under half as much. How it bears ten times its capacity for 20 s is not known, nor where a refusal spends its seconds.

## A later build, alone

A third sitting compared `5544f678` with 0.2.0 by the same method, but with cores 16-31 idle. Each run was the slow fleet, for 149-158 s. A surge of about 80 s followed each run of the new build; there was no time for those of 0.2.0.

| | run | steal | each small burst | together | large | acks before it | in it | last 20 s | refusals of searches; writes | CPU-ms a MB |
|---|---|---|---|---|---|---|---|---|---|---|
| the goal | | | | 330 | 2,000 | 150 | 150 | 150 | | |
| 0.2.0 | 1 | 8 | 949; 10,723; 14,365; 7,228 | 10,919 | 22,783 | 23,300 | 21,600 | 30,350 | 7,828; 11,494 | 33.1 |
| | 2 | 1 | 845; 804; 1,042; 1,082 | 975 | 16,242 | 5,350 | 5,950 | 1,900 | 2,929; 271 | 27.1 |
| | 3 | 8 | 1,245; 752; 6,144; 8,600 | 7,817 | 26,653 | 21,000 | 36,000 | 51,200 | 5,658; 21,193 | 33.6 |
| `5544f678` | 1 | 2 | 340; 480; 297; 299 | **369** | **11,566** | **250** | **1,500** | 132 | 2,981; 0 | 31.9 |
| | 2 | 0 | 230; 369; 229; 247 | 266 | **2,018** | 129 | 118 | 99 | 344; 0 | 24.6 |
| | 3 | 18 | 219; 217; 223; 234 | 225 | **5,411** | 111 | **250** | 104 | 1,156; 0 | 28.2 |

No search failed, and every acknowledged span was accounted for. The oracle checked 3,037-3,224 of about 5,223 searches, and found none wrong. The new build ended at the full rate of ingest, and 0.2.0 at 97-99%.
In the first 10 s its acks took 750-900, and those of 0.2.0 took 1,450-4,700. Their stragglers took 250-800 and 750-65,050.

**Steal does not explain the large burst:** the worst run had next to none. In both builds that burst worsens in the order of ingest's CPU for a MB. Why that cost varies by a quarter or more between runs is not known.

| a surge: run | steal | best answers a second | offered | answered a second; % of the best | answers: median; p99 | refusals: median; p99 | over 10 ms | acks: calm; in it |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | 3,830 | 4.3x | 3,269; **85** | 23; 1,534 | **707; 1,868** | 66% | 43; 38 |
| 2 | 1 | 3,164 | 6.3x | 3,409; 108 | 22; 1,395 | 1.3; **2,003** | 38% | 42; 37 |
| 3 | 5 | 3,257 | 5.0x | 2,796; **86** | 26; 1,444 | **881; 1,645** | 67% | 46; 45 |

Ingest kept its rate, and everything was normal within a second of the end. No span was missing, no probe failed, and no checked answer was wrong.
The refusals' p99 is about half that of `b25e56b`, which had a load beside it. The client still could not offer ten times capacity.

## A fourth sitting

The slow fleet alone, on a fresh machine of 32 cores, with `0aff76ba` and 0.2.0 in turn. The host was busy during the first pair.

| three runs each | small bursts | large | acks before it; in it | CPU-ms a MB |
|---|---|---|---|---|
| 0.2.0 | 30,000; 899; 536 | 28,838; 1,804; 2,028 | 48,050, 72,200; 14,100, 2,250; 1,600, 3,700 | unknown; 26.3; 24.3 |
| `0aff76ba` | 284; 231; 208 | **5,168**; 665; 1,222 | **157, 197**; 83, 100; 111, 131 | 30.0; 22.5; 25.9 |

A single run on another machine gave 269 and **7,484**.

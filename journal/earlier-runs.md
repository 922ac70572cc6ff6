# Earlier runs on one machine

These were the manual's figures for release 0.1.0 and for the builds of format 2, which end at commit `751130b`. "Tidewrack", "this release" and "today" mean
the commit that each section names, and the goals are those of that time. A figure that missed its goal is in **bold**. [Performance](../docs/performance.md) has the
current figures, and [earlier-clusters.md](earlier-clusters.md) the runs of many nodes.

The advice below to cache 0.11% of the input held only for generated traces; real ones need 0.31% ([caches.md](caches.md)).

## Method

- **Machines.** Two virtual machines with 32 AMD EPYC cores. All files are on tmpfs, so an fsync costs nothing: add your
  disk's to every acknowledgment.
  - The *quiet* one runs a plain release build and nothing but benchmarks, up to three side by side. Each has 8 cores for its
    three nodes, and its store and load run on others.
  - The *shared* one has other work, and often builds without LTO. Its figures vary more, and each says which cores it had.
    Its host's speed varies twofold. The figures of commit `2e816ba` are of a plain release build in a slow hour, when Quickwit too
    ingested at half its earlier rate.
- **Nodes** have 4 GiB each, unless an option says otherwise.
- **Store.** The [test store](../docs/test-store.md) adds 30-100 ms to each request and fails 0.5% of them.
- **Commands** are those of [`tidewrack-harness`](../docs/harness.md), with `--node-cores`, `--store-cores` and `--load-cores`. It
  checks the answers, and none of this release's was wrong or missing. Release 0.1.0 ran under today's harness where the two took turns, which rejected
  a few of its answers, probably for the words after escapes that it does not find. MB are uncompressed OTLP protobuf.
- **Builds.** Figures under a heading that names release 0.1.0 were measured on it, or on the commits before it, and not since.
- **Runs.** A lone figure is of one run. A median with a range is of three, alternating with what it is compared to.
- **Quickwit** is 0.9.0 with one replica, the same data (`export --documents`) and the same store, which failed only with
  503s. It was tuned: zstd level 3, and for searches 64 KB docstore blocks, 1,000 split searches at once, and 4 GB footer and
  fast-field caches, filled beforehand. It made no snippets. About 1% of its pages differed from the oracle's, and they count
  as answered.

## A growing team

```sh
tidewrack-harness growth --idle --sizes 20GB,200GB --dir DIR
```

One team is loaded at both sizes, into 3 and 18 segments, and the nodes restart with caches of a tenth of what is stored
([method](../docs/harness.md#growth)). These are two runs of commit `03cb075`, with all cores of the quiet machine. The table has means for a top 20.

| | at 200 GB: requests | KB | CPU ms | over 20 GB (goal 2x): requests | bytes | CPU |
|---|---|---|---|---|---|---|
| absent word | 3.5 | 52 | 2.4 | 1.2x | 1.2x | 1.0x |
| id | 11 | 201 | 6 | 0.9x | 0.9x | 1.2x |
| rare phrase | 26 | 930 | 13 | 1.4x | 2.0-**2.1x** | 1.6-1.9x |
| passage | 41 | 1,680 | 16 | 1.5x | **3.1-3.2x** | 1.8x |
| common phrase | 8 | 320 | 9 | 0.9x | 1.2x | 1.1x |
| boolean | 15 | 440 | 18 | 1.1x | 1.0x | 1.2x |
| 7-12 common words | 36 | 1,370 | 15 | 1.5x | **2.7-2.9x** | 1.9x |
| a near miss of those | 21 | 530 | 6 | 1.1x | 1.8x | 1.3-1.6x |
| oldest first | 15 | 480 | 9 | 1.0x | 1.3x | 1.2x |
| with time bounds | 16 | 610 | 12 | 1.2x | 1.5x | 1.6x |

| p99, ms | 20 GB | 200 GB | goal | with a count, at 200 GB |
|---|---|---|---|---|
| running nodes | **357**, 331 | **368, 380** | 350 | 372, 374 |
| empty caches | 455, 436 | **552, 540** | 500 | 518, 491 |
| `--caches 0.05%input`, one run | | **723** | 350 | 493 |

**Give the caches of all nodes together at least 0.11% of the input.** With less, a page takes one more round of reads.

| Extrapolated | requests | bytes | CPU-seconds |
|---|---|---|---|
| a count, for each TB | 100 (goal 150) | **8.6 MB** (6) | **0.15** (0.12) |
| the burst at 400 TB | 119,000 (150,000) | **8.5 GB** (6) | 125-132 (150) |
| the same if top 20s grow in a straight line | **350,000** | **24 GB** | **272-304** |

Those rest on two sizes, a hundredth of the way there. A count with a histogram reads the row of every match, so it grows with the team: 125 ms
of CPU at 200 GB, nine to ten times that at 20 GB.

The 200 GB store 17.3% of their size. That is **30% more** than in release 0.1.0 (goal: a fifth), for the
[lists](rare-phrases.md) and [sets](counts.md) that only large segments have. Compacting them took 649 s, against 460.

## Real traces

```sh
tidewrack-harness burst --real FOLDER --caches 10%stored --rest 5 --ingest-rate 0
```

The folder has 3.26 GB of spans that were rebuilt from public agent runs: mini-swe-agent's on SWE-bench, and those of the MAST and Who&When
datasets. They store 78 MB, so all caches together hold 8 MB. Commit `bca0e02` and release 0.1.0 took three turns on all cores of the shared machine,
at a load average of 10-18, just after one run of Quickwit with the same searches.

| three bursts of 600 | Tidewrack | 0.1.0 | Quickwit |
|---|---|---|---|
| top-20 p99, ms (goal 400) | **436, 438, 490** | 838, 852, 837 | 585 |
| its median | 186, 177, 182 | 335, 321, 312 | 255 |
| p99 with a count | 448, 515, 478 | 761, 813, 660 | 639 |
| store requests, thousands | 21, 18, 18 | 20, 22, 18 | 61 |
| MB from the store | 683, 611, 634 | 808, 900, 757 | 3,158 |
| CPU-seconds | 12.9, 11.3, 12.3 | 12.3, 14.0, 12.3 | 37.9 |

Passages are the slowest kind, with a p99 of about 0.7 s: one that is partly boilerplate can take [six rounds of reads](tables.md#passages-in-boilerplate).

## The incident burst

600 searches in 3 s from 40 teams, three times over, while 60 MB/s of spans arrive. Latency counts from the scheduled send.

```sh
tidewrack-harness burst --size 10GB --segments 3000 --memory-cache 80MiB --disk-cache 80MiB --rest 15 --dir DIR
```

That gives the largest team 3,100 tiny segments. Commit `bca0e02` and release 0.1.0 took three turns on the quiet machine. For empty caches, the same folder
is used again with `--cold` in place of `--rest`.

| | Tidewrack | 0.1.0 |
|---|---|---|
| top-20 p99, ms (goal 350) | **412, 450, 409** | 403, 421, 421 |
| p99 with a count (goal 2,000) | 535, 645, 541 | 466, 418, 497 |
| store requests, thousands | 103, 105, 107 | 101, 100, 102 |
| CPU-seconds, ingest included | 46, 54, 47 | 39, 39, 43 |
| empty caches: top-20 p99 (goal 500) | **803, 653, 620** | |
| their p99 of all searches, in each of nine bursts | 542-914 | 531-790 |

**Tiny segments cost a fifth more CPU than in release 0.1.0**, and load a fifth more slowly. They are too small for the lists that make large ones cheap.

### Release 0.1.0 with failures, and on a busy machine

```sh
tidewrack-harness burst --size 30GB --seed 9101 --segments 3000 --memory-cache 160MiB --disk-cache 160MiB --rest 15 --dir DIR
```

That stores 13.5 GB in 13,414 segments, 3,055 of them the largest team's, and all the caches together hold 7% of it. Segments
this small share little text, so they store 45% of the input. Each run's ingest adds to them, so the last runs searched 36 GB.

All runs are on the shared machine, with 8 cores for the nodes, and a restart and new searches for each. The *idle* ones are of `308bc62`
and `--seed 1178`, when it had no other work. The *busy* ones are of `2e816ba` and seeds 9101 and 9103, at a load average of 11-40, with 4 cores
for the store and the load. The two commits differ only in how a flood is restrained.

| p99, ms | further options | goal | top 20: idle | busy | with a count (goal 2,000): idle | busy |
|---|---|---|---|---|---|---|
| running nodes | | 500 | 429 | **645, 612, 973, 866** | 565 | 920, 753, 1,120, 1,071 |
| empty caches | `--cold`, and no `--rest` | 1,000 | 751 | **4,894, 4,477, 2,477** | 907 | **3,752, 3,573, 2,698** |
| a node killed | `--lead-in 3 --fault kill` | 1,500 | 1,385 | **2,067, 2,548, 3,073** | **2,122** | **3,264, 4,333, 5,161** |

In the first busy run of the last two rows, a compiler at idle priority shared the cores of the store and the load. One more run of
`308bc62` on running nodes, with other work on the nodes' own cores, gave **661**.

- **The nodes' CPU is the limit.** Eight cores have 24 CPU-seconds in 3 s. A burst and its ingest took 20-23 in the busy runs, against 19 when idle
  and 16 on the quiet machine. With other work for every core (load average about 100), a p99 of 7-12 s was seen.
- **Empty caches or a killed node leave no margin on a busy machine.** A burst then took 27-44 CPU-seconds. Searches pass 1 s, so clients send
  25-43% of them again, and with empty caches the nodes also refuse 100-1,100 requests a run. Every search was answered in the end. The second and
  third bursts are mostly the worst: they follow a restart with unsealed spans, whose recovery shares the cores.
- **A frozen node** costs the client's wait and then a whole search. The client waits 1 s for a top-20 search and 6 s for a
  count, so those counts can't meet the goal. Writes to that node turn to another after 1 s, and the slowest was
  acknowledged in 1,307 ms on the quiet machine; a client that waited 6 s there too would lag by more than that.

By kind of search, in the first busy run on running nodes:

| | top 20: p50 | p99 | store requests (median) | with a count: p50 | p99 | store requests |
|---|---|---|---|---|---|---|
| absent word | 105 | 337 | 4 | 104 | 402 | 4 |
| id | 290 | 565 | 13 | 283 | 607 | 10 |
| rare phrase | 336 | 738 | 44 | 323 | 614 | 37 |
| passage | 299 | 694 | 31 | 339 | 883 | 41 |
| common phrase | 10 | 474 | 0 | 356 | 1,580 | 796 |
| boolean | 66 | 682 | 6 | 364 | 840 | 558 |

The goals are 30 requests for an absent word or an id, and 200 for a rare phrase. The largest team's searches make 4, 10 and
50, and its top-20 p99 was 796 ms. Spans that are not yet sealed fill most pages of common phrases. On the quiet machine, `reads` on
such a folder fetches a trace by id in a median of 158 ms, among 3,600 segments (goal 300).

### Release 0.1.0 against Quickwit

`burst --size 2GB --seed 9104 --segments 3000 --ingest-rate 0 --lead-in 0 --rest 5`, with the default caches. Both ran on the
shared machine, with six cores for themselves and one for the store and the load. Tidewrack's side is of `2e816ba`. Quickwit's is from
some hours earlier, when the host was faster, with `--seed 641`. The largest team had 3,384 segments, and 3,208 splits in Quickwit.

| a burst of 600 | Tidewrack, three bursts | Quickwit, three bursts | goal |
|---|---|---|---|
| p99 of all, ms | 1,050, 409, 324; together 932 | 30,000: 428-438 searches failed | a tenth of Quickwit's |
| store requests | 14,900 (mean) | 785,000-798,000 | a tenth |
| CPU-seconds | 10.2 (mean) | 197-201 | a tenth |

Quickwit's requests and CPU stop at its 30 s timeout, so they are floors.

| median store requests, largest team | `--segments 300` | `--segments 3000` (goal: at most double) | Quickwit at 3,000 |
|---|---|---|---|
| absent word | 1 | 1 | 5,046 |
| id | 6 | 7 | 5,328 |
| rare phrase | 17 | 14 | 38,108 |

Tidewrack's two columns are from the quiet machine, with `--seed 635`. Quickwit's is of five searches of each kind, one at a
time.

With one segment a team (`--compact --sweep ...` in place of `--segments`), the goal is three times Quickwit's rate:

| | searches a second at a p99 of 1 s |
|---|---|
| Tidewrack with `--memory-cache 8MiB --disk-cache 0`, 8% of what is stored | 2,400, the highest rate tried (p99 278 ms) |
| Quickwit | 300 (p99 799 ms); at 450 its p99 was 3.1 s |

## Other reads

```sh
tidewrack-harness reads --each 20 --memory-cache 256MiB --disk-cache 256MiB --remove CORPUS
```

These are medians in ms, of the largest team, on a cluster with no other traffic. The first table has `--size 10GB --teams 4 --seed 8801`, on ten cores of
the shared machine: two runs of commit `bca0e02`, and one of release 0.1.0.

| | Tidewrack | 0.1.0 |
|---|---|---|
| a trace by id (goal 300) | 103, 98 | 140 |
| oldest 20 of a common phrase | 162, 160 | 183 |
| within an hour; within a trace | 200, 254; 158, 183 | 273; 178 |
| 1,000 hits | 293, 297 | 283 |
| ten pages of 20 | 526, 508 | 520 |
| 20 traces, through HTTP / MCP / the command line | 154 / 157 / 162, 137 / 156 / 190 | 185 / 182 / 205 |
| a histogram and counts of a phrase | 152, 173 | 183 |
| the same of all 91,567 spans, cached; its CPU | 33, 67; 26, 22 | 13; 12 |
| a trace of 10 MB, read whole (goal 300) | 84, 119 | 101 |
| a trace of 1 GB: saved; read whole | 2,420, 2,424; 4,093, 3,845 | 2,153; 4,951 |
| a trace of a million spans, read whole | 4,055, 3,054 | 3,164 |

### Release 0.1.0, on three corpora

Here the nodes, the store and the load share three
cores with other work, and there is one run of each corpus (load average 40-300). A median moves in steps of one store read, about 70 ms,
and one of a few ms means that the pages were cached.

| `CORPUS` | `--size 500MB` | `--size 25GB --teams 4` | `--size 10GB --segments 3000` |
|---|---|---|---|
| the team's spans; its segments | 2,205; 4 | 238,116; 6 | 46,514; 3,111 |
| a trace by id (goal 300) | 7 | 180 | 177 |
| oldest 20 of a common phrase | 55 | 109 | 269 |
| within an hour | 84 | 207 | 276 |
| within a trace | 11 | 174 | 187 |
| in one field | 84 | 178 | 157 |
| errors only | 77 | 333 | 341 |
| 1,000 hits | 206 | 342 | 601 |
| ten pages of 20 (the slowest run) | 152 (401) | 596 (1,444) | 666 (2,423) |
| *HTTP / MCP / command line* | | | |
| 20 traces | 12 / 11 / 17 | 109 / 109 / 110 | 110 / 159 / 105 |
| 20 traces and their total | 8 / 10 / 17 | 196 / 148 / 145 | 247 / 208 / 277 |
| a histogram and counts | 4 / 3 / 12 | 119 / 143 / 131 | 183 / 195 / 161 |
| a common phrase in `@input` | 5 / 5 / 13 | 90 / 94 / 96 | 107 / 101 / 110 |
| an id in `@output` | 3 / 3 / 9 | 232 / 252 / 224 | 206 / 199 / 192 |
| the list of fields | 2 / 3 / 9 | 3 / 3 / 11 | 58 / 56 / 67 |
| the status (not in MCP) | 2 / 8 | 2 / 9 | 7 / 12 |
| *The web page, from opening a link* | | | |
| the hits of a common word or phrase | 234 | 340 | 410 |
| their total, histogram and counts | 333 | 474 | 996 |
| a trace with its first span | 178 | 277 | 267 |
| *Removal, one time each* | | | |
| a deleted trace is hidden | 1 | 1 | 1 |
| the list of fields just after that | 3 | 19 | 97 |
| it has left the bucket, by rewriting | 17 s, 8 MB | 29 s, 484 MB | 19 s, 28 MB |
| the whole team expires and has left the bucket | 17 s | 21 s | 16 s |

The page is timed in Chromium by `crates/tidewrack/web/test/timing.js`, with seven links of each kind, 15 s after a restart. Commands
for teams and keys take 9-23 ms on any of the three, and `flush` with nothing to seal 236-296 ms. The burst's searches take
15 ms on 500 MB that were just saved.

Deleting a trace rewrites each segment that holds it, whole. While that is pending, counts and the list of fields check every span of those
segments, and of any with fewer than 16 spans for each pending deletion.

The same command saves and seals three large traces:

| ms | 10 MB, 220 spans | 1 GB, 21,462 spans | 91 MB, a million spans |
|---|---|---|---|
| saving it | 60 | 6,047 | 2,779 |
| reading it whole (goals: 300 ms for 10 MB, 100 MB/s for 1 GB) | 86 (117 MB/s) | 5,118 (195 MB/s) | 3,605 (25 MB/s) |
| a page of its outline, HTTP / MCP | 2 / 2 | 9 / 4 | 7 / 3 |
| its whole outline, HTTP / command line | 2 / 9 | 53 / 121 | 1,872 / 3,425 |
| a part of a value, HTTP / MCP | 2 / 3 | 85 / 90 | 135 / 119 |
| the web page: first rows / all rows, up to 500,000 | 110 / 110 | 376 / 561 | 190 / 4,206 |

Reading a part of a value loads its whole span: 53 ms for one of 18 MB that is cached.

### Investigators' questions

One team of `tidewrack-harness generate --size SIZE`, imported into `up --latency-ms 30-100 --memory-limit 2GiB --disk-cache 0`, on 32 cores
with a load average of 50. After a restart each search was sent three times, in this order, so a first run finds cached what the rows above
it read. The figures are ms from its `stats`: the first run, the quicker of the others, and that one's CPU.

| | 500 MB, 9,810 spans | 5 GB, 100,842 spans |
|---|---|---|
| a rare id | 143 / 2 / 1 | 200 / 2 / 1 |
| a prefix of it | 102 / 2 / 2 | 201 / 2 / 1 |
| `con*`, the newest 20 | 216 / 6 / 12 | 267 / 7 / 11 |
| `con*`, counted | 3 / 3 / 10 | 208 / 18 / 62 |
| `@gen_ai.usage.input_tokens:>500`, the newest 20 | 95 / 2 / 5 | 191 / 9 / 12 |
| the same, counted | 2 / 2 / 4 | 116 / 13 / 19 |
| `error TRACE(the id)`, with its total | 174 / 5 / 10 | 224 / 5 / 3 |
| the id and `TRACE(error)`, with its total | 5 / 4 / 5 | 4 / 4 / 2 |
| `error TRACE(@tool:bash)`, the newest 20 | 368 / 14 / 37 | 343 / 15 / 25 |
| the same, counted | 15 / 33 / 26 | 251 / 58 / 126 |
| two `fields` of 20 hits | 100 / 9 / 10 | 107 / 10 / 6 |
| all spans, counted by `@model` | 103 / 8 / 19 | 144 / 45 / 105 |
| errors, counted by `@status.message` | 109 / 9 / 14 | 220 / 72 / 132 |
| the sum of a field over all spans | 12 / 6 / 14 | 44 / 36 / 107 |

Counting by a field whose texts all differ reads about 32 KB for each. If both sides of a `TRACE` are common, its traces are
listed in full, about 600,000 at a time on three nodes of 2 GiB, and each such part searches both sides again.

## Ingest

`ingest --size 10GB` counts the CPU of all three nodes, with three replicas, from their start until no merge is due. Commit `bca0e02` and release 0.1.0 took
three turns on the quiet machine.

| | MB per CPU-second | 0.1.0 | stored / input | 0.1.0 |
|---|---|---|---|---|
| typical | 82 (74-93) | 83 (81-90) | 16.4% (16.0-16.4) | 14.6% (14.6-14.8) |
| `--real FOLDER`, 139 MB | 57 (57-61) | 59 (57-64) | 9.3% | 8.8% (8.8-9.0) |

Text that never repeats (`--repetition 0`) stores 97-101% of its size in large segments, against 83% in release 0.1.0.

### Release 0.1.0 against Quickwit and earlier builds

`ingest --size 5GB --seed 9102`, with `--repetition 0` or `--real FOLDER`. The data is shared by 40 teams unless stated.

Quickwit took the same spans into one index, as JSON with the text already decoded (`export --documents`), committing every 5 s
and with its merges counted. It and `2e816ba` alternated three times on six cores of the shared machine (load average 17-33), which
included their stores. Both systems' rates have been twice as high there, so rely on the ratios.

| MB per CPU-second | Tidewrack | Quickwit | ratio | goal |
|---|---|---|---|---|
| real, 139 MB | 48 (41-50) | 26 (24-28) | **1.8** | 6 |
| real, `--teams 1` | 53 (49-62) | the same | **2.0** | 6 |
| typical | 60 (59-69) | 10.5 (9.4-11.8) | 5.7 | 4 |
| no repetition | 21.0 (20.0-22.3) | 9.0 (8.9-9.1) | 2.3 | 2 |

| stored / input | Tidewrack | Quickwit | ratio | goal |
|---|---|---|---|---|
| real | 9.0% (8.8-9.1) | 26.7% | **0.34** (0.33-0.34) | 0.33 |
| real, `--teams 1` | 6.9% (6.9-7.0) | the same | 0.26 | 0.33 |
| typical | 15.3% | 55.5% (55.4-56.0) | 0.28 | 0.33 |
| no repetition | 75.4% (75.2-75.5) | 66.2% | 1.14 | 1.2 |

In the same turns, `8547c37` took typical traces at 65 (58-65) MB per CPU-second.

The real traces take only about three CPU-seconds, so starting and idling weigh on them: a quarter, in the profile in
[ingest-cost.md](ingest-cost.md). With an index for each team, in earlier runs, Quickwit took them about 40% more slowly
and stored 27.4%. Text is shared only within a team and a segment, so larger teams and `POST /v1/admin/compact` store less.

A build without the [lists of large segments](pairs.md) ran against `baseline` on the quiet machine. Don't compare its rates with Quickwit's above.

| | MB per CPU-second | `baseline` | stored / input | `baseline` |
|---|---|---|---|---|
| real | 47 (47-59) | 37 (32-41) | 8.8% (8.8-8.9) | 16.0% (16.0-16.8) |
| real, `--teams 1` | 61 (54-76) | 45 (38-52) | 7.0% (6.9-7.0) | 12.6% (11.8-12.7) |
| typical | 77 (72-79) | 37 (36-40) | 14.7% (14.5-14.7) | 23.9% (23.9-24.3) |
| no repetition | 24.7 (21.9-26.4) | 11.6 (10.6-11.7) | 72.4% (72.4-73.0) | 87.8% (87.6-88.2) |

### Acknowledgments in release 0.1.0

`ingest --size 5GB --latency 10`, on the quiet machine, loads as fast as it can and then sends at half that rate. The load is too
short to include all its merges, so this is more than half of what the nodes sustain. Each build is timed at its own rate.

| | 40 teams | `baseline` | `--teams 1` | `baseline` | goal |
|---|---|---|---|---|---|
| the load, MB/s | 810 (713-840) | 423 (344-433) | 448 (401-521) | 387 (325-418) | |
| requests of up to 1 MB: p50, ms | 7 (7-8) | 8 | 6 (5-6) | 6 | |
| p99 | 41 (41-**68**) | 91 (91-111) | 18 (15-23) | 86 (82-201) | 50 |
| late root spans: p99 | 16 (11-23) | 13 (11-16) | 10 (8-11) | 27 (10-101) | 50 |
| a 20 MB span just afterwards, the slowest of six kinds of text | 375 (356-**516**) | 258 (249-322) | 350 (335-**538**) | 261 (213-357) | 500 |

The slowest text is Chinese; the other five kinds took 143-236 ms. A 20 MB span is slower than at the baseline. It meets the seals
and merges that the stream before it left, and that stream is now up to twice as fast.

One team's writes reach every node: the least busy of the three did 26-28% of the work. But **one team loaded at only 55% of the
rate of forty**. Its bytes cost about 40% more CPU, and it kept 5.5-5.9 of the 8 cores busy, against 7.3-7.5. The harness makes
a team's spans on one thread, which may be the limit. On five cores of the shared machine, one team loaded at 765 MB/s and forty at 813.

### A long run of release 0.1.0

`ingest --size 1GB --long 1800 --rate 110MB --disk-cache 256MiB` sent 198 GB in 30 minutes, with no refusal. Space limited the rate, so
the three nodes were given only two cores of the shared machine, of which they used 78%.

| minutes | unsealed MB | merges due | segments of 40 teams | stored GB at the end | largest node, MiB |
|---|---|---|---|---|---|
| 1-10 | 646-847 | 0-15 | 244-466 | 10.0 | 1,130 |
| 11-20 | 614-744 | 1-10 | 418-477 | 19.5 | 1,432 |
| 21-30 | 666-810 | 2-17 | 479-634 | 29.0 | 1,831 |

Compaction kept up: 30 s after the load stopped all was sealed and no merge was due. That left 462 segments, 21 of them the largest
team's. Most are not at the size cap, but wait in tiers for others of their size, so their number grows with the logarithm of a team's
size. No node passed 2,015 MiB. At this load, acknowledgments of up to 1 MB had a p99 of 62 ms.

## The rig with all 900 teams, on twelve nodes of `013c79de`

They addressed about 400 TB, with 16 ledger groups. The largest node used 7.3 GiB, of which 3.5 GB were cache. **Twelve nodes can't serve this burst, so the run says nothing of a hundred.**
Their caches were 0.011% of the input, a hundredth of the design's.

| Bursts of 600 | Top 20: median; p99 | A burst's reads with second copies; GB; CPU-seconds |
|---|---|---|
| Two without counts | 0.6 s; **2.0 s** | 85,000; **12**; 17 |
| One with counts | 1.4 s; **10.1 s** | 467,000; **107; 266** |

Of 1,801 searches none was answered wrongly, and **10 failed**. Without counts, a top 20 made 62 requests of 4.5 MB in all, and 48% of pages came from a cache.
Acknowledgments had a p99 of **0.9 s**, and the slowest took 7 s.

# The manual's figures up to release 0.4.0

These were in the manual until release 0.5.0, and are kept as they stood, with the goals of their time. Each is of the build that it names. A figure that missed its goal is in **bold**. [Performance](../docs/performance.md) and [Scale](../docs/scale.md) have the current ones, and [earlier-runs](earlier-runs.md) and [earlier-clusters](earlier-clusters.md) still older ones.

## One machine

### Method

- **Commands** are those of [`tidewrack-harness`](../docs/harness.md), which checks the answers. None of these was wrong. MB are uncompressed OTLP protobuf.
- **Store.** The [test store](../docs/test-store.md) adds 30-100 ms to each request and fails 0.5% of them.
- **Machines** are virtual. A *quiet* one has 32 AMD EPYC cores and runs nothing else. A *busy* one is such a machine with up to four times as much work as cores, so
  its counts hold but its times vary by a third or more. A *small* one has 8 cores for nodes, store and load. Builds for those two had no link-time optimization across crates.
- **Runs.** Unless stated, a range is of three runs, in turn with commit `751130b`, which stores format 2.
- **Builds.** Each section names its commit. All but the live team, the bursts on real traces, [slow and fast cores](#slow-and-fast-cores), [the four shapes](#the-four-shapes) and grouped measures are from before the fixes of release 0.2.0, whose [cost](cost-of-correctness.md) was timed on smaller loads. A figure marked † is from a build
  between `751130b` and those.
- **A floor** is the least that the store and the machines allow, by [arithmetic from measured units](live-team.md#the-floors).

### Since 0.3.0

The other sections are of builds up to 0.3.0. Commit `38d06730`, which has the code of 0.4.0, ran three times in turn with that release on a quiet machine. [The journal](cost-of-the-fixes.md) has the commands and every run.

| median | 0.3.0 | `38d06730` |
|---|---|---|
| Three nodes at 45 MB/s: ingest's CPU-ms a MB | 18.1 | **19.1** |
| acknowledgments' p99, ms | 58 | 58 |
| a burst's top-20 p99, ms | 178 | 179 |
| Three idle nodes: saving one annotation, ms | 2.6 | **3.2** |
| Six slowed nodes: small bursts' p99, ms | 229 | 234 |
| an overloading burst's p99, s, over all nine runs with each side | 2.1 (0.8-6.0) | **3.2** (0.8-5.0) |

The slowed nodes ran `bd4eb5b2`, which has most of the fixes, and the last row includes two earlier commits. In such a burst, a team with a door of its own is refused sooner than it was.

### A live team

```sh
tidewrack-harness growth --sizes 12GB --each 40 --bursts 3
```

[One team](../docs/harness.md#growth) sends 200 MB/s to twenty nodes, replaces spans and deletes traces, while it makes its part of three bursts. It has 13.3 GB by the end.
Two runs of [about `a619c5f6`](search-cost.md#together), without LTO, on a tmpfs. Nodes, store and load shared 16 Xeon cores that a busy machine had set aside.

| | | floor | goal |
|---|---|---|---|
| top 20: p99, ms | **287-502** | 269-284 | 300 |
| its median | 39-121 | | |
| p99 with empty caches | **717-818** | | 450 |
| p99 with a count | 443-753 | | 1,000 |
| mean store requests; with second copies | 7.7-10.5; 15.4-20.7 | | 40 |
| those of an absent word | 0.0-0.3 | | 8 |
| mean KB | 300-387 | 37 | |
| mean CPU ms of all nodes | **18.4-22.2** | 1.5-3.4 | 6 |
| ingest: CPU-ms a MB, with merges | **40.3-44.3** | 5.5 | 16 |
| acknowledgments: p99, ms, before the bursts; in them | **280-537; 161-383** | | 150 |
| stored, of all input, with 19% of that still unsealed | 17.6-17.9% | | |

The p99's floor is three rounds of reads with two copies of each. The journal has [where the CPU goes](search-cost.md), and an earlier build [on a quiet machine](burst-live.md).

This team was measured at one size only, so it says nothing of growth.

### Ten times the data

One run of `growth --idle --sizes 4GB,40GB`, of commit `8dfad0a` on a small machine. This team is compacted and sends nothing, which is the kinder case. It stores 18.1% of its 40 GB, in three
segments, and a tenth of that is cached. The goal for a top 20 is at most twice the cost.

| 40 GB over 4 GB | requests | bytes | CPU |
|---|---|---|---|
| id, common phrase, boolean, oldest first, with time bounds | 1.2-1.7x | 1.0-1.4x | 1.0-1.2x |
| passage | 1.9x | 1.7x | 1.4x |
| rare phrase | 1.9x | **just over 2.0x** | 1.9x |
| 7-12 common words | **2.2x** | **2.6x** | **just over 2.0x** |
| a near miss of those | **2.8x** | **2.9x** | 1.6x |
| absent word | **from none to 3.3** | **from none to 55 KB** | **2.6x** |

The top-20 p99 went from 216 ms to **353** (goal 300), and its mean CPU from **9.1 to 13.2 ms** (floor 1, goal 4).

[Scale](#the-full-size-addressed) has top 20s and counts at 0.5, 5 and 54 TB.

### The incident burst

600 searches in 3 s, three times over. Latency counts from the scheduled send, and the floor is the same.

| top-20 p99, ms | | goal | `751130b` |
|---|---|---|---|
| 40 teams in tiny segments, beside ingest: commit `8dfad0a`, on a small machine | 250-255 | 300 | 386-389 |
| the largest of those teams alone | 280-286 | | 429-442 |
| 139 MB of real traces in one team, with a tenth of what is stored cached | **465** | 330 | |

The first two rows are of `burst` with `--segments`, whose exact options were not recorded. The last is one run of commit `20d7ef64`, on the live team's machine:
`burst --real FOLDER --teams 1 --caches 10%stored --rest 5 --ingest-rate 0`. A burst made 11,330 reads. [Other loads](two-rounds.md#options) of the same traces were slower.

The first row is under the floor, which is for three rounds; its median search takes two. It pays in reads: 55,000-57,000 against 39,000-43,000, in
22.5-23.9 CPU-seconds against 22.4-28.0. Its nodes peaked at 1,391-1,438 MiB, against 911-936.

#### Beside Quickwit

Forty teams without ingest, with a tenth of what is stored cached. Each range is of [three runs in turn](against-quickwit.md), on the same cores and store.

| | 2 GB of generated traces | Quickwit 0.9.0 | 139 MB of real ones | Quickwit |
|---|---|---|---|---|
| top-20 p99, ms (goal 330, and half of Quickwit's) | 269-294 | 549-579 | **347-367** | 520-551 |
| a burst's reads | 8,700-10,900 | 27,600 | 5,700 | 16,100 |
| its MB | 243-303 | 966 | 171-174 | 56 |
| its CPU-seconds | 5.4-5.6 | 20-24 | 3.2-3.6 | 9.4-11 |

### Slow and fast cores

Six nodes of two cores ingest 90 MB/s into a tmpfs, and get bursts of 720 searches and one of 2,160. [Slow cores](../docs/harness.md#slow-cores) lose half their time or more. The run on fast ones lasts 80 s.
Each range is of [three runs](against-0.2.0.md), on half of a virtual machine of 32 AMD EPYC cores. The other half was idle beside the slow cores, and ran another benchmark beside the fast ones.

| p99, ms | slow: 0.3.0 | 0.2.0 | fast: `b25e56b` | 0.2.0 | goal |
|---|---|---|---|---|---|
| top 20s of the small bursts | 211-229 | 975-10,919 | 185-195 | 198-215 | 330 |
| of the large one | **1,112-4,385** | 16,242-26,653 | 249-257 | 192-271 | 2,000 |
| acknowledgments, in the worst 10 s but the first | **115-250** | 5,950-51,200 | 64-95 | 78-87 | 150 |
| CPU-ms a MB | not recorded | 27.1-33.6 | 19.8-21.8 | 23.4-25.4 | |

On slow cores, the small bursts met their goal in [all three runs](large-burst.md#the-two-doors-in-turn), the large burst in two, and acknowledgments in one.
The two slow columns are from different machines. On [a third](against-0.2.0.md#a-fourth-sitting), 0.2.0 took as little as 536 and 1,804 ms.

### Ingest

`ingest` loads 4 GB as fast as it can, and then sends at half that rate. Commit `8dfad0a`, on a small machine with an ordinary virtual disk. Its other options were not recorded.

| | | goal | `751130b` |
|---|---|---|---|
| the load, MB/s | 656-799 | | 563-785 |
| MB per CPU-second, with three replicas | 101-118 | | 83-113 |
| stored | 16.3-16.6% | | 16.1-16.3% |
| requests of up to 1 MB: p50, ms | 12-13 | | 7-13 |
| their p99 | **255-443** | 100 | 155-381 |
| a 20 MB span, the slowest of six kinds of text: ms to its acknowledgment | 214-274 | 500 | 266-336 |
| ms more to find its last word | 2-5 | | 45-106 |

| Parts of the cost† | | floor | goal | `751130b` |
|---|---|---|---|---|
| [up to the acknowledgment](event-loop.md), CPU-ms a MB: five nodes and replicas, on a quiet machine | **16.5-20.3** | 10.0-11.9, a bare loop | 11 | 23.1-27.1 |
| [seals and merges](merge-cost.md), CPU-ms a MB: one run of the index alone, on a busy machine | **10.3** | 2 | 5 | 14.2 |
| real traces, CPU-ms a MB: two runs on a busy machine | **8.1, 8.9** | 1.7 | 5 | |

| Stored in one full segment† | | goal | `751130b` |
|---|---|---|---|
| with 4,000 traces in progress | **19.9%** | 19% | 22.4% |
| with 32 | 18.6% | | 17.6% |
| 400 MB of text that never repeats | 89.8% | | 100.8% |

A short load on nodes of 1 GiB is [slower than with `751130b`](burst-live.md#the-worse-runs). Segments that wait to be merged store more. Text is shared only within a team and a segment.

#### The four shapes

[`shapes -- --seconds 60`](../docs/harness.md#the-four-shapes-of-ingest), with real links and all merges finished: three runs on an idle machine, alternating with release 0.2.0.
The four shapes ran side by side on one disk. Each had eight cores, five of them for its nodes.

| for each MB | 45 teams: collectors | agents | one team: collectors | agents |
|---|---|---|---|---|
| CPU-ms (floor 5.5, goal 16) | **24.6-25.3** | **25.6-25.8** | **45.2-45.7** | **40.5-41.7** |
| the same in 0.2.0 | 27.5-30.3 | 27.5-30.5 | 53.7-57.7 | 42.8-46.6 |
| of that, in seals and merges; in 0.2.0 | 7.0-7.5; 7.2-8.1 | 7.1-7.6; 7.1-8.1 | 20.4-20.6; 20.0-22.1 | 19.3-20.7; 19.4-21.2 |
| messages between nodes | 28 | 35 | 44 | 36 |
| fsyncs | 5.0 | 5.7 | 6.7 | 5.7 |
| KB stored, within 1% of 0.2.0 | 195 | 193 | 208 | 207 |
| acknowledgments' p99, ms (goal 150) | 92-101 | 84-94 | 113-144 | 88-102 |
| in the worst 10 s but the first; in 0.2.0 | **192-400**; 250-350 | **167-300**; 167-350 | 116-142; 136-152 | 119-131; 109-125 |

### Other reads

`reads` on 1 GB, of commit `8dfad0a` on a small machine; its other options were not recorded. The largest team has 9,334 spans in 12 segments. These are medians in ms.

| | | goal | `751130b` |
|---|---|---|---|
| a trace by id | 22-40 | 300 | 41-78 |
| the oldest 20 of a common phrase | 70-95 | | 78-116 |
| its newest 20 within an hour | 84-91 | | 159-182 |
| 1,000 hits | 221-234 | | 308-329 |
| ten pages of 20 | 247-315 | | 434-466 |
| 20 traces, through HTTP; MCP; the command line | 80-84; 77-80; 23-62 | | 93-107; 112-178; 20-21 |
| a trace of 10 MB, read whole | 95-155 | 300 | 107-153 |
| a trace of 1 GB: saved | 4,323-6,168 | | 3,996-6,562 |
| read whole, in MB/s | **90-98** | 100 | 74-93 |
| a trace of 200,000 spans, read whole | 850-899 | | 754-774 |

Reading a part of a value loads its whole span. The web page, and the time that removal takes, were [last timed on release 0.1.0](earlier-runs.md#other-reads).

#### Grouped measures

`experiments/measures/compare.py` on generated spans of 0.6 KB, with three local nodes, warm caches and a build without LTO. These are nanoseconds of CPU a span, on all nodes.
Ranges are of two runs on eight cores that a busy machine had set aside. Single figures are of one run on an overloaded machine. ClickHouse ran embedded, on a table with just those columns, and gave the same numbers.

| | a million spans | ClickHouse | ten million | ClickHouse | goal |
|---|---|---|---|---|---|
| a count by `@call.model` or `@call.tool` | 13-15 | 18-22 | 7 | 5-7 | 15 |
| tokens by model | **23-24** | 37-39 | **15-16** | 21-22 | 15 |
| time by tool | **26-28** | 41 | **21** | 25-26 | 15 |
| the p95 of durations by model and hour | **54-59** | 278-279 | **84-89** | 218-235 | 50 |
| traces by model | 555 | 65 | 487 | 64 | |
| tools by `TRACE(@call.model)` | 2,496 | 180 | 2,819 | 184 | |
| a group for each span, by an attribute | 18,747 | 306 | not run | | |

In a profile, making the columns of calls takes 0.2% of ingest's CPU, and 1.0% for these tiny spans (goal 3%).

#### Annotations

The same, in one run with `--trace-spans 1`: a million traces, each with an annotation. One stores about 120 bytes.

| | ms | CPU ms | ClickHouse's CPU ms |
|---|---|---|---|
| a count of the tenth that have one value | 187 | 516 | 215 |
| a count of all that have any | 908 | 2,006 | 485 |
| all spans, counted by value | 911 | 1,976 | 371 |

The last two grow faster than the annotations do.

#### Following and exporting

| On an overloaded machine | | goal |
|---|---|---|
| 1,000 searches that wait on one node, for 200 quiet teams | 1.2% of a core | 5% |
| sending each again every 30 s | 3-4% more | |
| from an acknowledgment to its follower's reply | 10-150 ms | |
| `export` of 36,000 small traces; their import | 2.2-2.8 s; 4.2-5.4 s | no slower than the import |
| `export` of 1,131 real traces, 144 MiB; their import | 1.7-1.8 s; 1.4-2.2 s | the same |


## Many nodes

### Separate machines

These runs had no history. They ran nodes of two cores in three zones, with TLS between them, on test stores at 30-100 ms and 0.5% failures. Each takes 15 MB/s from 900 teams, and caches 70 MB in memory and 50 on disk.
All are virtual machines on shared hosts, with tunnelled links, and their speed varies by up to 2x. Each column is one run of two to four minutes, so no team had more than 30 GB.

| p99, ms | Goal | 30 nodes† | 100 nodes |
|---|---|---|---|
| Top 20s in each burst of 600 | 330 | 269, 294, 311, **337** | 311, 324, 318 |
| Their counts | 600 | 318-506 | 418-481 |
| Top 20s in a burst of 1,800 | 400 | **623** | **423**† |
| Of 3,600 | 500 | **850** | **846**† |
| Acknowledgments in each 10 s but the first, without faults | 150 | **119-250** | **2,800** in the second, then **129-185** |
| Top 20s that were sent to live nodes, with a node killed in the burst | 450 | 355 | 327 |
| With a node frozen | 450 | 425 | not run |
| With a zone frozen | 1,000 | **2,655**, and 791 in a burst 13 s later | 789 |
| In a burst 10-12 s after its return | 330 | **558** | **480** |

† From runs of commit `5544f678`. The rest is of `0aff76ba`, before the last changes to admission and to the search path.

No search failed, none of the 14,234 checked answers was wrong, and every acknowledged span was found. Ingest kept its rate through every burst. It fell by 13-16% when the zone froze, and caught up afterwards.
Senders to a frozen node waited their 6 s before they tried another. [The journal](scheduler-on-machines.md) has where the time went, and the figures of release 0.2.0.

One team alone [kept 400 MB/s](one-fast-team.md) through its merges for four minutes on 20 nodes. The p99 of its acknowledgments was **139-350** ms after the first 10 s, and that of its top 20s **1.1-1.3 s**.

### The full size, addressed

[The rig](../docs/harness.md#the-rig) serves a few real segments under many names. In these runs it had six, from 62 GB. Twelve nodes of two cores, of commit `013c79de`, ran on one idle machine of 32 cores and 128 GB.
That build had no volumes. They ingested 100 MB/s during the warm bursts. Each column is one run.

```sh
tidewrack-rig build rig --size 62GB --agents 4000 --needles 2 --searches 1800 --nodes 4 --memory-limit 8GiB --disk-cache 0 --up-arg=--replicas=1
scale/rig.sh rig 54TB    # or 0.5TB, 5TB, 400TB, thousand
```

#### The largest team

It makes its part of a burst, 140 searches in 3 s: once just after a start, three times warm without counts, and twice with them. All 2,523 searches were answered, and rightly.

| | 0.5 TB | 5 TB | 54 TB | goal |
|---|---|---|---|---|
| Caches, of the input: memory; disk | 0.26%; 1% | 1.1%; none | 0.14%; none | 0.1%; 1% |
| **Without counts** | | | | |
| Pages found in memory | 84% | 74% | 72% | |
| Top 20: median; p99, ms | 99; 289 | 118; **476** | 177; **933** | 330 |
| Its mean requests, before second copies | 19.3 | 21.4 | **39.7** | twice those at 0.5 TB |
| Its mean MB; reported CPU ms | 0.67; 7.1 | 0.62; 7.0 | 1.16; 10.2 | likewise |
| **With a count in one search of ten** | | | | |
| Top-20 p99, ms | 314 | **545** | **6,881** | 330 |
| The slowest of 29 counts, ms | 560 | 569 | **13,052** | 600 |
| A count's mean requests; MB; reported CPU ms | 75; 3.5; 46 | 361; 21; 194 | 3,407; 282; 2,033 | |
| A burst's reads with second copies; GB; CPU-seconds | 11,800; 0.4; 4.9 | 14,000; 0.6; 6.8 | 115,000; **12; 133** | 6 GB and 50 s for all teams |
| **The same with empty caches** | | | | |
| Top-20 p99; the slowest count, ms | 359; 349 | 494; 1,176 | 9,447; 9,566 | |
| **The whole run** | | | | |
| Refusals of searches | 0 | 2 | 641 | |
| Acknowledgments' p99, ms | **177** | **494** | **7,497** | 150 |

- **Counts are the limit.** At 54 TB they overload these 24 cores, where a real team of that size has 200, and the caches hold half of what they need. **Ingest fell 10 s behind.**
- **An earlier build was faster without counts.** In the run after each of these, `4701e789` had a p99 of 320 ms at 5 TB and 404 at 54, though its counts were slower. [The cause is not known](counts-at-full-size.md#on-an-idle-machine).
- **A few top 20s visit thousands of segments,** because the directories pass them and they hold no match. Those take seconds at 54 TB.

#### What the rig can't show

At 105 GB it [agrees with the real load](rig.md#against-the-real-load): it makes up to 10% more requests, reads up to 16% more bytes, and costs the nodes' processes 19% more CPU. No larger comparison was possible, and the rig of 62 GB was not compared.

- **Matches and false positives come in lumps.** All aliases of a segment pass a directory together. A rare phrase is in the needles alone or in a quarter of all segments or more, and never in a few dozen.
- Against [a real load](rig-volumes.md), its counts take as many requests, and its pages 15-24% more with about the same CPU.
- Its volumes exist from the start, and no run is long enough to fill another.
- **Every id is in one of two segments,** whose tables and rows therefore stay cached.
- **Its latencies are too high.** The store makes a directory's frames after the injected delay, which added 18% to the p99 at 105 GB.
- The vocabulary does not grow, and all teams have the same text.
- A trace's id is in every alias of its segment, and spans' bodies keep their old times. So it can't check `TRACE`, grouping by trace, whole spans, or resends and deletions of old spans.
- Days of merges, a backup's speed, real networks and S3's partitions.

### A thousand processes

One machine of 32 cores runs the nodes, in three zones and with TLS, and the store and the load: 900 teams at 45 MB/s over 3,000 connections.
Each column is one run of `013c79de`. During the two, the machine's host withheld 483 CPU-seconds.

```sh
scale/processes.sh target/release 1000 --real-links --idle 10 --seconds 90 --burst-at 50,54,70,86 --freeze-zone-at 60,75 --scan 8GB
```

| | 100 nodes | 1,000 nodes |
|---|---|---|
| Idle: cores in all; reads of the store a second | 1.0; 78 | 3.8; 95 |
| Under load: cores in all (goal: twice the hundred's) | 4.2 | 6.2 |
| A node's messages a second: the median; the most | 63; 287 | 4; 588 |
| Its sockets with peers when idle: the median; the p99; the most | 38; 294; 310 | 24; 168; 478 |
| The same at the end | 194; 383; 438 | 57; 571; 1,208 |
| Top-20 p99 of two bursts of 600, ms (goal: the hundred's) | 232, 245 | 210, 201 |
| With a zone frozen for 10 s, on the other nodes | 234 | **671** |
| 11 s after its return | 230 | **247** |

The thousand were ready after 37 s. All 3,387 answers of each run were checked and right, and no search failed.

A node keeps at most 384 idle connections from peers. Those in use have no bound: a group's leader has one for each node that has lately had clients of its teams.

**With the rig's team of 54 TB, the thousand collapsed.** Ingest failed in their only run on this machine, which also freezes a zone, so no answer was checked.
On 16 cores they [collapse under either load](thousand-nodes.md#handshakes).

### One team's commits

A team lives in one ledger group, and each of its requests is one commit there. With requests of one tiny span ([`experiments/commits`](../experiments/commits/README.md)), on twelve local nodes with their disks in memory, in one run:

| Connections | Commits a second | Acknowledgments' p99, ms | The busiest node, of 2 cores |
|---|---|---|---|
| 100 | 4,600 | 40 | 1.1 |
| 500 | 8,400 | 105 | 1.5 |
| 2,000 | 8,600 | 366 | 1.6 |

A team that sends 200 MB/s in requests of 250 KB makes 800. Requests of many spans, and real disks, lower the ceiling by an amount that is not measured.
The ledger alone applies 400,000 spans a second of one team in a third of a core, and then needs voters of 16 GiB. No cluster has run at that rate.

### Upkeep

`scale/upkeep.py` runs five nodes and a store at 30-100 ms and 0.5% failures, with one span in each segment. So it shows what follows the number of segments, and not their size.
Each column is one run, on 16 cores of a machine that was busy with other work.

| | One team, 4,900 segments | One team, 36,000 | 900 teams, 36,000 |
|---|---|---|---|
| A node is ready, with its disk or an empty one | 1.3 s, 1.8 s | 1.3 s, 2.0 s | 1.3 s, 1.8 s |
| All nodes are ready after a crash of all | 1.8 s | 2.3 s | 2.1 s |
| The largest team's count, just after a node is killed | 0.3 s | 1.2 s | 0.3 s |
| All checkpoints | 0.7 MB | 4.6 MB | 4.8 MB |
| A flush, which sees that those and all segments are in the bucket | 0.6 s | 1.2 s | 1.0 s |
| A deleted trace leaves the bucket | 7 s | 9 s | 7 s |
| A third of all segments expires at once, and leaves the bucket | 16 s | 17 s | 23 s |
| Cores that the five use when idle, with a retention | 0.17 | 0.19 | 0.30 |
| A first [backup](../docs/backups.md), inside the store | 14 s | not run | 62 s |
| A backup with nothing new | 11 s | not run | 17 s |
| A restore | 7 s | not run | 19 s |

Full segments add what follows their bytes. On [the rig](../docs/harness.md#the-rig), with 395 TB addressed in 36,669 segments, five nodes started in 7 s, and `restore --quick` took 9 s on a store without delays. The checkpoints
had 17 MB, and the largest 3.1. Three traces that had just been sent to the largest team left the bucket 11, 26 and 52 s after their deletion.

In [the main job](../docs/scale.md#the-main-job), a hundred nodes with empty caches had fetched their 420 GB of tables in two minutes.

The rest is arithmetic, and **has not been measured**:

- Erasing an old trace rewrites each full segment that has it, of about 2 GB.
- Without [shares](../docs/recovery.md#every-disk-is-lost), a restore reads 80 TB in 22 hours at 1 GB/s.

## Overload

```sh
tidewrack-harness overload --size 300MB --seconds 4 --memory-limit 1GiB --disk-cache 300MB --up-arg=--cores=2 \
  --trace-size 300MB --connections 3000
```

`--only` chooses scenarios, and `--soak-minutes` repeats them while 30 teams write. Three nodes of 1 GiB hold generated traces of 40 teams,
and the store takes 30-100 ms and fails 0.5% of requests. Floods ignore retry hints. Five quiet teams make 30 cached top-20 searches a
second, at a median of 2-4 ms when unloaded. Answers are checked, and saved spans counted.

[The fault tests](../faults/test_fairness.py) check others' median where nodes share cores, under floods of searches, mistakes, MCP calls, small writes and repeated text.

### Floods

Each figure is one run of commit `18d8aeb`, without link-time optimization. The nodes shared five cores of a machine whose other half was busy. No quiet team's search was refused, and no admitted search waited over 1.92 s.

| One team floods with | Others' median (goal 2x) | Their p99, ms | Most resident, MiB |
|---|---|---|---|
| cheap searches; counts | 1.5x; 1.1x | 23; 11 | 287 |
| queries of 1,024 tokens | 0.9x | **171** | 216 |
| `limit` 10,000; reads of a trace of 300 MB | 1.0x; 1.3x | 12; 19 | 325 |
| replies that it never reads; stalled uploads | 0.9x; 1.1x | 6; 21 | 444 |
| tiny spans; repeated text | 1.2x; 1.4x | 24; 35 | 547 |
| repeated text and searches, by turns | 1.9x | 40 | 483 |
| spans of 20 MB | **2.2x** | 33 | 662 |
| spans of 20 MB of random ids, with a search after each | 1.1x | 34 | 592 |
| requests of 265 MB | 1.1x | 18 | 686 |
| bombs of 16 GiB, or requests of a million spans | 1.0-1.5x | 7-**174** | 900 |

When all teams send the incident's searches at 2, 5 and 10 times capacity for 4 s, the nodes answer 93%, **87%** and **72%** of capacity; the goal is 90%. With costly counts they answer 92-101%.
In [`stability surge`](../docs/harness.md#stability), 4.3-6.3 times capacity for 20 s, they answered **85-108%** in [three runs](against-0.2.0.md#a-later-build-alone) of `5544f678`. Ingest kept its rate at a p99 of 37-45 ms, and all was normal within a second of the end.
**Refusals were slow:** 38-67% took over 10 ms, and their p99 was 1.6-2.0 s. That kept the client from offering ten times capacity.
With `--size 2GB --connections 18000` it can. In [four runs](large-burst.md) of earlier builds on a busy machine the nodes answered **73-117%**, ingest kept 98-99%, and all was normal within a second.

In the first second of a flood of 0.9 MB writes, others' median was 1.0-1.9x in [22 rounds](bugs/bug-418-floods-of-writes.md), on three nodes that shared three cores.

### Slow nodes and backlogs

Three nodes of one core get 150 writes and 60 searches a second from 300 teams, which takes about a third of each core. Then one that has no clients gets a quota, or is killed. Each column is [one run](node-score.md#the-first-second),
with every answer checked and no request refused. The goal is 1.2 times the dead node's p99.

| writes; searches, p99 in ms | dead | at 50% | at 25% | at 10% |
|---|---|---|---|---|
| the first 10 s | 45; 216 | 44; 164 | **94**; 220 | **163**; 190 |
| the next 20 s | 40; 171 | 41; 159 | 45; 189 | 42; **216** |

In two more runs at 10%, the first 10 s gave **349; 661** and **408; 505**.

In [one run](write-backlog.md#what-the-full-rate-is) of [`stability backlog`](../docs/harness.md#stability), three nodes of two cores had a full rate of 304 MB/s, and the teams sent 223. The goal is to drain at the full rate.
With equal teams and no merges yet, they had saved 371 MB/s.

| After 5 s in which | Backlog, MB | Drained at, of 304; of 371 | Cores in use | Normal after |
|---|---|---|---|---|
| one node was frozen | 631 | **86%**; 70% | 5.5 | 16 s |
| the senders had stopped | 1,072 | **88%**; 72% | 5.4 | **over 20 s** |

### Other loads

These are of builds up to `751130b`. Each figure is one run, on a machine of 32 cores that other work kept at a load of 45-100. That inflates the ratios under floods of spans.
No answer was wrong, no quiet team's search was refused, and no admitted search waited over 1.91 s for its turns.

| What one team does | Others' median | Most resident, MiB | |
|---|---|---|---|
| Floods with 800-1,000 terms in a field, on a million keys | 0.9x | 231 | One alone takes under 0.2 s |
| with `/v1/fields`, on a million keys | 1.0x | 231 | One alone takes 4.5 s |
| with two-span requests, after 10 million spans; with one start time unset | **2.8x**; **2.3x** | 589 | 42 and 46 ms, and none refused |
| Writes on after one span in 10,000 was dated 2100 | 1.4x | 470 | 1.7 ms, also while the store is down |
| Saves, seals and reads an array of 60 MB | | 513 | Saved in 2.5 s |
| the same for four spans of 64 MB of distinct words | | 891 | Saved in 6 s, and found 11 s later |
| the same for four spans of 64 MiB of logs | | 900 | |
| Sends a million spans again, to all nodes at once | | 898 | |

| What happens to all teams | Most resident, MiB | |
|---|---|---|
| 600 searches at once, with every read taking 300 ms | 219 | |
| 900 teams write 30 MB/s | 373 | None is refused |
| Writes go on while the store is down | 387 | |
| The store is silent, and then the majority | 495 | The slowest of 3,293 refusals took 4.7 s |

A node keeps freed memory for up to 10 s unless it is past seven eighths of its limit, so a figure near 900 says little about what was in use.

Odd spans cost more than their size until they are sealed. Each of these was saved, searched, read and deleted on three otherwise
empty nodes of 1 GiB:

| Span of about 64 MB | Most resident, MiB |
|---|---|
| one word | 232 |
| an array of 9 million distinct integers | 532 |
| distinct words, four such spans at once | 613 |
| 2.5 million keys; 4.4 million | 583; 775 |
| as many keys as fit, in a list under a key of 50 bytes | 863 |

### A soak

With `--soak-minutes 30 --seconds 10 --trace-size 200MB --connections 3000 --only cheap,counts,long,wide,trace,tiny-spans,stalled,deaf`, those scenarios
take turns while 30 teams write 6.2 GB. The nodes had six cores. The peak was 702 MiB, and none of those teams' writes was refused. Of 56 floods, one of cheap
searches took the others' median to **2.06x**, and the rest to 1.46x at most. These are means of the three nodes, in MiB.

| After minutes | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|---|---|---|---|---|---|---|
| resident, averaged over the round | 254 | 334 | 370 | 349 | 340 | 349 | 341 |
| at rest, without the cache and unsealed spans | 156 | 177 | 168 | 152 | 178 | 144 | 161 |


Eight teams that each sent a span of 189 MB with its resource and scope, at once, took a node of 1 GiB to 890-930 MiB (`giant-origins`).

## Failures

On six nodes of two cores in three zones, at 90 MB/s, with the fault one second into a burst of 600 and all clients on live nodes (`experiments/failures/bursts.py`, [three runs](warm-second.md#what-was-built) on one machine):

| p99, ms | a node killed | frozen | a zone frozen |
|---|---|---|---|
| top 20s | 237-309, and once 2,070 | 344-455 | 355-500 |
| acknowledgments in those 10 s | 71-148, and once 1,400 | 350-500 | 750-1,050 |


On three nodes of two cores, with one stopped for a part of each 100 ms (`tidewrack-harness stability slow-node --node-rate 10MB --size 100MB --seconds 24`, one run):

| p99, ms | healthy | at 50% | at 25% | at 10% | dead |
|---|---|---|---|---|---|
| searches | 155 | 193 | 176 | 183 | 185 |
| writes | 51 | 60 | 53 | 56 | 72 |


That leaves out the first 4 s.

## Early builds of format 7

The manual had these too. Part of the first table is still there.

### Counts and passages in the index

These are of the index alone, with the segments' tables and the volume's index cached (`crates/index/examples/volumes.rs`). *Generated* is a segment of 13.9 GB, and *real* three of 0.9 GB of public traces.
The volume has 64 copies of their columns, and works each out by itself. Directories, calls and sockets are left out.

| A count: requests for the volume; KB and µs for each segment | Generated | Real |
|---|---|---|
| a common phrase | 1.0; 0.4; 7 | 1.1; 0.5; 23 |
| the same by status | 1.0; 0.5; 23 | 1.1; 1.1; 43 |
| the same in `@tool` | 2.0; 1.5; 9 | 1.9; 1.5; 59 |
| a rare phrase | 2.1; 6.8; 41 | 1.8; 1.3; 62 |
| a boolean | 3.2; 26; 80 | 2.5; 4.9; 57 |
| a passage that every segment has | 4.4; 1.7; 35 | 91; 64; 295 |

A volume stores 16% of generated input, and 4.9% of real traces. Prefixes and equalities are counted in the segments. So is a common word in a boolean, or in a field with little text, unless the field is `@input`, `@output` or `@tool`.

#### Narrowed searches

A common phrase in one generated segment of 3 GB, with only its tables cached. The goal is twice the plain search's cost, and one round more.

| | rounds | KB |
|---|---|---|
| a plain top 20 | 2 | 225 |
| with `status=error` | 2.2 | **676** |
| counted in `@output.value`; `@output`; `@tool` | 1 | 52; 61; 61 |

A count by `@tool` reads whole spans, and so does a path into JSON, unless it leads to a top member of a tool's arguments.
[`@said` and `@seen`](said-and-seen.md#what-it-costs) read each span that has the words, at **0.1-0.6 CPU-ms** a span.

### Totals by attributes

These were timed apart: one node of the profile `quick` on a busy machine, with warm caches and 3.9 GB of real traces in three merged segments. The goals are 2 CPU-s a TB, 5 for traces, and 10 for `TRACE`.

| CPU-s for each TB | |
|---|---|
| a count by a field of three values; by user | 0.8; **3.3** |
| cost by model | **7.9** |
| traces with a word; traces by model | 1.5; **68** |
| `TRACE(a) TRACE(b)`; `TRACE(a THEN b)` | **15**; 10 |

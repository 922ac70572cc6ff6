# What the fixes since 0.3.0 cost

Release 0.3.0 (`c1d3b2bc`) was timed against five later commits, three runs each. Three of them ran [plain and slowed fleets](#plain-and-slowed-fleets): `91f077c6`, from before the fixes of bugs 414-420, then `0d6f730e`, and `bd4eb5b2`, 257 commits after the release.

The last, `38d06730`, [took 6% more CPU a MB, and 24% longer to save an annotation](#ingest-bursts-and-one-annotation-at-38d06730).

**`bd4eb5b2` showed neither a cost nor a gain in CPU or searches.** Three runs can't rule out a cost of a few percent, or a much larger one in a burst that overloads the nodes.

- On three plain nodes, acknowledgments and searches were as fast as in 0.3.0. The median CPU a MB was 18.2 ms with `bd4eb5b2` against 18.3. With `0d6f730e` it was 5% higher (18.1 against 17.3 ms), inside the range of 0.3.0's runs.
- **On six slowed nodes, a burst that overloads them went worse with the fixes in two benchmarks of three.** Its median p99 was 3.2 s with `91f077c6` against 1.4 s, and 4.7 s with `0d6f730e` against 1.6 s, but 2.9 s with `bd4eb5b2` against 3.8 s.
  That last is no sign of a cure: 0.3.0's own median more than doubled, and its nine runs range from 0.8 to 6.0 s, the worst of any build. Their median is 2.1 s, and that of the nine with fixes 3.2 s.
  Searches were refused in eight of the nine runs with the fixes, and in five of the nine of 0.3.0. [One cause is the fix of bug 416](#why-the-large-burst-is-refused-sooner), which was kept.
- The small bursts' median p99 on those nodes was 234 ms with `bd4eb5b2` against 229, 243 ms with `0d6f730e` against 217, and 232 ms with `91f077c6` against 230. No search failed in any run, and no checked answer was wrong.
- **Not timed:** counts by `@call`, updates with equal ends, limited teams and TLS handshakes. Flushes and freezes were timed only at `cfaa5471`.

The earliest commit, `cfaa5471`, is 57 commits after the release. The sections before "Plain and slowed fleets" are about it. The fixes that might cost speed were those of bugs [301](bugs/bug-301-one-process-two-voters.md), [302](bugs/bug-302-emptied-folder.md),
[303](bugs/bug-303-sealing-into-a-replica.md), [312](bugs/bug-312-write-from-before-a-pause.md), [413](bugs/bug-413-refused-after-the-work.md) and [417](bugs/bug-417-backlog-of-writes.md). They were not timed apart.

- At 135 MB/s, the writes' p99 25-35 s after a freeze fell from 34-40 s to 92-117 ms. At 100 MB/s both builds had recovered by then.
- No cost showed in CPU, acknowledgments or bursts. One of a few percent would not: a build's CPU differed by 15-40% between its own runs, and rose with what the host took.
- **Two of nine flushes took 5.0 and 5.5 s with the fixes, where the slowest of 0.3.0 took 3.0 s.** The medians were 1.9 and 2.0 s. The cause was not traced, and so few flushes can't rule out chance.

## Method

A virtual machine of 32 AMD EPYC cores and 128 GiB ran nothing else, but its host had other tenants. Each commit was built with `cargo build --release --locked -p tidewrack -p tidewrack-harness`.
They ran in turn, 0.3.0 first, three times each, with no warm-up. No run is left out.

Each run had three fresh clusters side by side, on separate cores. Each had its own `tidewrack store --latency-ms 30-100 --fail-rate 0.005`, nodes with `--disk-cache 100MB`, and this load:

```sh
tidewrack-harness fleet --urls URLS --out report.json --teams 60 --connections 1500 --rate RATE --seconds 90 --scan 0.1GB
```

| rate | nodes | cores of the store and load | data on | what happened |
|---|---|---|---|---|
| `100MB` | six, of one core and 1 GiB | 4 | tmpfs | nodes 1 and 4 got SIGSTOP at second 15, and SIGCONT at 35 |
| `135MB` | the same | 6 | tmpfs | the same |
| `45MB` | three, of two cores and 4 GiB | 4 | ext4 | `--burst-at 30,40,50,60`, of 600 searches each; flushes at seconds 70, 77 and 84 |

The first is the workload of `test_the_backlog_of_a_freeze_ends_soon_after_it`. The test itself was not run. Fsyncs cost nothing on tmpfs, so only the third cluster paid for them.

A cell has the three runs in their order. Writes count in the ten seconds in which they were acknowledged, and are timed from when they were due. In every run, every acknowledged span was accounted for.

| | 0.3.0 | with the fixes |
|---|---|---|
| % of the machine's CPU time that its host took | 3.4; 0.3; 1.6 | 1.6; 0.8; 0.1 |

The host took more from 0.3.0, which favours the fixes. The fairest pair is the second run of 0.3.0 and the third of the fixes.

## A freeze at 100 MB/s

| | seconds | 0.3.0 | with the fixes |
|---|---|---|---|
| MB/s | 0-10 | 100; 100; 100 | 100; 100; 100 |
| p50, ms | 0-10 | 37; 25; 25 | 31; 25; 24 |
| p99, ms | 0-10 | 184; 187; 250 | 157; 129; 145 |
| cores used by all nodes | 5-15 | 3.12; 2.33; 2.51 | 2.75; 2.57; 2.35 |
| p99, ms | 30-40 | 13,300; 6,700; 7,150 | 6,400; 6,350; 6,400 |
| | 40-50 | 18,850; 900; 650 | 96; 81; 82 |
| | 50-60 | 250; 88; 105 | 98; 96; 86 |
| | **60-70** | **93; 85; 97** | **83; 84; 79** |
| refusals | 0-90 | 1,922; 58; 80 | 0; 0; 0 |

## A freeze at 135 MB/s

| | seconds | 0.3.0 | with the fixes |
|---|---|---|---|
| MB/s | 0-10 | 135; 135; 135 | 135; 135; 135 |
| p50, ms | 0-10 | 43; 31; 34 | 37; 32; 33 |
| p99, ms | 0-10 | 550; 350; 550 | 400; 450; 500 |
| cores used by all nodes | 5-15 | 3.88; 3.09; 3.21 | 3.37; 3.16; 2.93 |
| p99, ms | 30-40 | 19,750; 14,650; 16,150 | 8,600; 7,400; 7,150 |
| | 40-50 | 24,800; 20,850; 20,550 | 8,500; 7,300; 99 |
| | 50-60 | 35,600; 32,050; 29,800 | 103; 100; 97 |
| | **60-70** | **40,200; 34,400; 39,450** | **117; 94; 92** |
| | 80-90 | 59,950; 113; 51,500 | 107; 116; 97 |
| refusals | 0-90 | 19,251; 9,605; 18,347 | 266; 152; 45 |

## Bursts and flushes beside 45 MB/s

| | seconds | 0.3.0 | with the fixes |
|---|---|---|---|
| cores used by all nodes | 5-15 | 1.12; 0.80; 0.82 | 0.98; 0.86; 0.83 |
| writes' p50, ms | 20-30 | 40; 34; 35 | 36; 34; 33 |
| writes' p99, ms | 20-30 | 70; 58; 61 | 65; 60; 60 |
| top 20's p99, ms | 30 | 179; 164; 158 | 172; 160; 158 |
| | 40 | 203; 178; 179 | 182; 183; 178 |
| | 50 | 216; 177; 187 | 189; 181; 181 |
| | 60 | 203; 186; 183 | 204; 185; 185 |
| | **all four** | **206; 177; 183** | **187; 183; 181** |
| counts' p99, ms | all four | 211; 176; 192 | 187; 193; 196 |
| a flush, s | 70 | 2.22; 2.10; 1.99 | 1.91; 2.10; **5.49** |
| | 77 | 1.80; 1.57; 1.61 | 1.64; 1.71; 1.67 |
| | 84 | 1.96; 3.04; 2.88 | 1.94; **5.03**; 1.91 |

No search failed, and none that the small `--scan` checked was wrong. These bursts overload no node, so they don't show what the refusals of bug 413 cost under an overload.

## Plain and slowed fleets

Three benchmarks, each on a virtual machine of 32 AMD EPYC cores that ran nothing else. The builds were made as above, and ran in turn, 0.3.0 first, three times each, with no warm-up. No run is left out.
The later commit's harness drove both builds. Data was on tmpfs, so fsyncs cost nothing. Each run had two fresh clusters side by side, on 16 cores each.

The plain one had three nodes of two cores:

```sh
taskset -c 16-31 tidewrack-harness fleet --binary target/release/tidewrack --out report.json --base-port 12000 \
  --nodes 3 --node-cores 16-21 --nodes-apart --store-cores 22-24 --load-cores 25-31 --disk-cache 100MB \
  --teams 60 --connections 1500 --rate 45MB --seconds 90 --burst-at 30,40,50,60 --scan 0.5GB --finish-merges
```

The slowed one had six nodes of two cores, and was run by a script that is not in this repository. Every 490 µs, real-time threads took 50% of each node's cores, and 60% of the sixth's. That time doesn't count in the nodes' CPU.
Each node ingested 15 MB/s, nearly half from one team. Four small bursts had 120 searches a node, and a large one had 360. Ingest then had 37 s to recover. This models slow cores, but not networks, disks or wide fan-out, and its runs vary widely.

A cell has the three runs in their order. In the first benchmark, the first run of 0.3.0 waited 17 s for its host's CPUs, which favours the fixes. Every other run of the three benchmarks waited under 1 s. A dash is a figure that was not kept.

| three plain nodes | 0.3.0, first benchmark | `91f077c6` | 0.3.0, second benchmark | `0d6f730e` | 0.3.0, third benchmark | `bd4eb5b2` |
|---|---|---|---|---|---|---|
| ingest, CPU-ms a MB | 21.1; 16.8; 17.8 | 17.9; 19.0; 17.9 | 19.3; 16.7; 17.3 | 18.1; 18.1; 18.3 | 19.1; 16.9; 18.3 | 17.0; 18.2; 19.0 |
| acknowledgments' p50, ms | 31; 29; 30 | 31; 31; 29 | 31; 30; 30 | 30; 31; 31 | 31; 30; 30 | 29; 31; 30 |
| their p99, ms | 64; 58; 61 | 60; 60; 57 | 61; 61; 60 | 58; 59; 57 | 60; 58; 56 | 55; 59; 58 |
| their maximum, ms | - | - | 450; 350; 350 | 400; 400; 350 | 600; 350; 500 | 450; 300; 450 |
| top 20's p99, ms | 180; 172; 179 | 183; 179; 177 | 178; 175; 180 | 177; 178; 176 | 177; 178; 178 | 175; 179; 178 |
| counts' p99, ms | 187; 189; 184 | 185; 188; 180 | 184; 194; 185 | 178; 191; 192 | 183; 191; 176 | 188; 192; 185 |
| merges finished, s later | 17; 15; 17 | 17; 17; 14 | 20; 19; 19 | 14; 14; 20 | 16; 18; 16 | 17; 17; 16 |
| refusals | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |

| six slowed nodes | 0.3.0, first benchmark | `91f077c6` | 0.3.0, second benchmark | `0d6f730e` | 0.3.0, third benchmark | `bd4eb5b2` |
|---|---|---|---|---|---|---|
| ingest, CPU-ms a MB | 29.5; 24.5; 26.0 | 26.1; 27.4; 25.7 | 28.7; 25.7; 24.8 | 26.2; 25.8; 27.5 | 28.5; 25.2; 26.1 | 25.6; 25.7; 27.1 |
| small bursts' p99, ms | 304; 209; 230 | 233; 232; 211 | 337; 217; 210 | 247; 243; 221 | 266; 229; 226 | 249; 216; 234 |
| **the large burst's p99, ms** | 1,356; 4,387; 1,090 | 1,690; 4,635; 3,216 | 6,001; 815; 1,574 | 2,451; 4,996; 4,703 | 4,575; 2,140; 3,821 | 2,941; 3,491; 769 |
| **refusals of searches** | 0; 979; 0 | 6; 1,266; 766 | 1,502; 0; 0 | 249; 1,132; 1,254 | 1,308; 103; 823 | 546; 879; 0 |
| searches sent more than once | - | - | 683; 2; 145 | 353; 649; 675 | 718; 404; 526 | 437; 636; 0 |
| acknowledgments' p99 with ingest alone, ms | - | - | 159; 80; 82 | 88; 86; 90 | 154; 80; 87 | 81; 78; 103 |
| their worst p99 before the large burst, ms | 250; 95; 112 | 86; 113; 94 | 171; 86; 93 | 113; 107; 131 | 154; 93; 132 | 103; 131; 103 |
| in it | 166; 186; 113 | 152; 181; 164 | 500; 110; 188 | 195; 182; 159 | 250; 142; 163 | 188; 162; 140 |
| at the end | 93; 96; 83 | 96; 98; 94 | 92; 113; 82 | 87; 87; 88 | 106; 122; 150 | 90; 89; 84 |

In the second and third benchmarks, a plain run checked 590-593 of its 2,549 answers, and accounted for every acknowledged span. A slowed run checked about 3,220 of 5,220, and ended at the full rate of ingest.
In the third, no write was refused in either cluster. The slowed nodes' acknowledgments at the end were faster in every run of `bd4eb5b2` than in any of 0.3.0 beside it, but no faster than 0.3.0's best in the earlier benchmarks.

## Why the large burst is refused sooner

**A team that is [given a door of its own](bugs/bug-416-doors-apart.md) is refused at a burst that is about a tenth smaller.** That was not mended.

Three nodes of two cores lost half of their time, and took in 45 MB/s, while compilers ran on other cores. Half of each burst was one team's. One build had a switch for each fix that touches the scheduler, and the switches
changed between the bursts of one cluster. *Worth* is the CPU that a burst's answers report, in seconds. It grows with the corpus and varies with merges, and the p99 follows it more than any switch.

| worth | all fixes: refusals; p99, s | without that of bug 416 | without all of 413, 416, 419 and the seals' share of 417 |
|---|---|---|---|
| 3.25-3.75 | 16, 23, 87, 89, 109, 526; 1.0-4.0 | 0, 0, 0; 0.9-1.2 | 0, 0; 1.1-1.3 |
| 3.9-4.25 | 138, 187, 323, 463, 480; 2.4-4.0 | 534, 633; 3.6-4.9 | 107; 1.9 |
| 4.35-4.95 | 672, 777, 855, 1,029; 4.7-6.5 | 1,171, 1,337; 11.9-12.0 | 699, 763, 822, 876; 4.0-4.7 |

Those are two clusters with sixteen bursts of 1,100-1,150 searches each, less three lighter ones that nothing refused. An earlier cluster had bursts of 1,700, most of which took 3-6 s with any switches. Only the large team's searches were sent twice, and none failed. The two bursts of 12 s were late ones in a row, and may have met each other's backlog.
In the first cluster, eight bursts with all fixes had a mean p99 of 2.7 s, and eight with none 2.8 s. In the second, the median p99 was 3.2 s with all, and 2.4 s without that of bug 416.

By the code, a common door works out a team's wait from all teams' departures, so it expects half of what the large team will wait. It also has places for all teams' rate. A door of its own has neither, and refuses sooner.
Refused clients then stay away for a second or more. The searchers' [lines](bugs/bug-413-refused-after-the-work.md) made under a tenth of the refusals, and none in the two bursts that had fewest.

Setting no team apart beside a crowd would undo that. It would also let one team narrow the door for the others in an incident, which is bug 416 again. That was not built. `91f077c6` has no such doors, so its refusals are not explained; its three runs are within the range of 0.3.0's.

## A burst that failed now and then

`test_a_burst_that_fills_the_link_to_the_store_is_answered` failed once on a build shortly before 0.4.0: 188 of 600 searches were still refused after 30 s. A compiler and other clusters ran beside it.
That run left no figures. Later ones showed two ways to fail, both in 0.3.0 too.

| Load on the test's cores | Client | This build | 0.3.0 |
|---|---|---|---|
| Other programs take nearly 80% | 600 threads | 46 fail | 203 fail |
| They take up to 60% | 600 threads | Of 18 bursts, 15 take 11 to 17 s. Three take 25 to 32 s, and one search fails | Two take 15 and 29 s |
| They take up to 26% | One thread | Five take 11 or 12 s | Five take 11 to 14 s |

In each slow burst of the second row the test's own process used 6 to 10 s of CPU in place of 3 or 4, and for seconds it sent hardly any request. The likely reason is that its threads contended for Python's lock.
It shares its core with the store, whose reads then timed out. [The test](changed-tests.md#tests-that-failed-by-chance) now has one thread.

## Ingest, bursts and one annotation at `38d06730`

`38d06730`, 313 commits after the release, was timed against 0.3.0 on three plain nodes. **It used more CPU a MB and took longer to save an annotation, in every run, than any run of 0.3.0.** Neither cost was traced to a fix, though that of bug 511 adds a ledger query to each request for annotations. Three runs give their sizes only roughly.

- The median CPU a MB was 19.1 ms against 18.1, or 6% more. 0.3.0's own runs differ by 11%, and have reached 19.1-21.1 ms in earlier benchmarks.
- Saving one annotation took a median of 3.2 ms against 2.6, or 24% more.
- Acknowledgments and the bursts' p99 were as fast as in 0.3.0. The top 20's p50 in the last burst had a median of 80 ms against 52, but one run of 0.3.0 took 79.
- A top 20 reported about twice the CPU, and more in the first burst. Whether it does more work or counts more of it was not checked.

The machine, builds and order were those of [plain and slowed fleets](#plain-and-slowed-fleets): three runs each, no warm-up, the later harness for both, and data on tmpfs, so fsyncs cost nothing. No run is left out, and none waited over 0.2 s for its host's CPUs.
The plain fleet's command had `--seconds 70` in place of 90, and no `--finish-merges`, so compare these figures only with each other. The slowed fleet, and so the burst that overloads, was not run.

In its place, a second cluster (`tidewrack up --nodes 3 --latency-ms 30-100 --fail-rate 0.005 --memory-limit 4GiB`) shared six other cores with its store, and had no other load.
A Python loop on two more cores sent it 1,500 requests to `POST /v1/annotations`, one at a time, to each node in turn, over connections that stayed open. Each saved one annotation on a new trace id without spans. The times include the client's.

A cell has the three runs in their order.

| three plain nodes | 0.3.0 | `38d06730` |
|---|---|---|
| **ingest, CPU-ms a MB** | 16.7; 18.1; 18.5 | 18.7; 19.3; 19.1 |
| acknowledgments' p50, ms | 28; 31; 28 | 29; 30; 30 |
| their p99, ms | 58; 61; 58 | 57; 58; 58 |
| their maximum, ms | 450; 400; 350 | 400; 300; 300 |
| top 20's p99, ms | 176; 178; 180 | 178; 181; 179 |
| counts' p99, ms | 183; 177; 186 | 189; 181; 181 |
| top 20's p50 in the last burst, ms | 79; 52; 43 | 75; 84; 80 |
| mean CPU that a top 20 reported in the first burst, ms | 0.2; 0.2; 0.3 | 0.8; 1.0; 0.9 |
| in the last | 0.5; 0.8; 0.7 | 1.2; 1.4; 1.4 |
| refusals of writes and searches | 0; 0; 0 | 0; 0; 0 |
| **saving one annotation: p50, ms** | 2.33; 2.58; 2.64 | 3.31; 2.91; 3.20 |
| its p99, ms | 9.5; 9.8; 4.8 | 9.6; 9.5; 10.3 |
| its maximum, ms | 12.8; 14.0; 10.8 | 11.4; 10.7; 14.0 |

Each run took in 45 MB/s, accounted for every acknowledged span, and checked 571-573 of its 2,529 answers. No search failed, and no checked answer was wrong.

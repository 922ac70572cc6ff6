# Ingest in format 7, beside release 0.4.0

**`fafa1738` takes 0.91-0.98 times the CPU of release 0.4.0 (`d4c2273b`), and acknowledges as quickly. Both goals, 0.7 and 0.85, are missed.**
Two earlier comparisons had found 1.08-1.20 times the CPU and up to 3.5 times the p99. Those ran the builds in turn on busy hosts, and most of that loss was not found again [side by side](#side-by-side).

## The first comparison

`0bfabf69` took 1.08-1.17 times the CPU at the median. The ranges overlap in all four shapes, so three runs don't establish the size of the loss.
Collectors caused 17% fewer bytes between nodes with 45 teams, and 44% fewer with one. Stored bytes fell by 2-4%.

Each commit ran three times, alternately, 0.4.0 first, with its own harness and no warm-up, on a virtual machine with 32 AMD EPYC cores and 128 GiB.
Clusters were new, so those of `0bfabf69` had its latest format, 7. The four shapes ran side by side on one disk, each on eight cores and ports of its own. In each, five nodes got 75 MB/s for 200 s (15 GB) over encrypted links. CPU is that of all five, until every merge has finished.

```sh
cargo build --release --locked --workspace --bin tidewrack --bin tidewrack-harness
taskset -c 0-7 target/release/tidewrack-harness shapes --only many-collectors -- --seconds=200 --base-port=28000
# at the same time: many-agents on 8-15 and 28100, one-collectors on 16-23 and 28200, one-agents on 24-31 and 28300
```

| shape | | 0.4.0: runs 1 / 2 / 3 | `0bfabf69`: runs 1 / 2 / 3 | medians | ratio |
|---|---|---|---|---|---|
| 45 teams, collectors | CPU-ms a MB | 26.9 / 28.4 / 27.0 | 31.3 / 27.8 / 30.4 | 27.0 → 30.4 | **1.13** |
|  | of that, in seals and merges | 9.1 / 8.7 / 8.9 | 10.6 / 9.5 / 10.3 | 8.9 → 10.3 | 1.16 |
|  | KB stored a MB | 200.7 / 201.8 / 199.7 | 195.5 / 195.5 / 196.9 | 200.7 → 195.5 | 0.97 |
|  | KB between nodes a MB | 724 / 752 / 729 | 604 / 607 / 604 | 729 → 604 | 0.83 |
|  | peak MiB, sum of five nodes | 6,032 / 6,270 / 6,080 | 6,568 / 6,174 / 6,134 | 6,080 → 6,174 | 1.02 |
|  | acknowledgments' p99, ms | 450 / 3,550 / 300 | 2,900 / 700 / 550 | 450 → 700 | 1.56 |
|  | in the worst 10 s but the first | 900 / 6,300 / 650 | 4,000 / 1,250 / 900 | 900 → 1,250 | 1.39 |
| 45 teams, agents | CPU-ms a MB | 27.3 / 28.9 / 27.6 | 31.5 / 27.0 / 30.6 | 27.6 → 30.6 | **1.11** |
|  | of that, in seals and merges | 8.8 / 8.6 / 8.9 | 10.6 / 9.0 / 10.4 | 8.8 → 10.4 | 1.18 |
|  | KB stored a MB | 198.2 / 201.1 / 199.6 | 194.8 / 194.5 / 194.8 | 199.6 → 194.8 | 0.98 |
|  | KB between nodes a MB | 522 / 529 / 522 | 529 / 520 / 516 | 522 → 520 | 1.00 |
|  | peak MiB, sum of five nodes | 5,823 / 6,087 / 5,878 | 6,008 / 6,115 / 6,066 | 5,878 → 6,066 | 1.03 |
|  | acknowledgments' p99, ms | 450 / 3,250 / 300 | 4,150 / 800 / 550 | 450 → 800 | 1.78 |
|  | in the worst 10 s but the first | 850 / 5,900 / 600 | 10,250 / 1,200 / 900 | 850 → 1,200 | 1.41 |
| one team, collectors | CPU-ms a MB | 42.2 / 46.5 / 42.6 | 53.4 / 45.1 / 50.0 | 42.6 → 50.0 | **1.17** |
|  | of that, in seals and merges | 18.6 / 18.2 / 18.5 | 20.6 / 18.8 / 20.5 | 18.5 → 20.5 | 1.11 |
|  | KB stored a MB | 209.0 / 207.7 / 208.1 | 200.5 / 200.9 / 200.4 | 208.1 → 200.5 | 0.96 |
|  | KB between nodes a MB | 1,228 / 1,231 / 1,228 | 713 / 689 / 689 | 1,228 → 689 | 0.56 |
|  | peak MiB, sum of five nodes | 6,719 / 7,074 / 6,695 | 7,567 / 7,205 / 7,225 | 6,719 → 7,225 | 1.08 |
|  | acknowledgments' p99, ms | 750 / 4,550 / 300 | 12,700 / 850 / 550 | 750 → 850 | 1.13 |
|  | in the worst 10 s but the first | 1,300 / 7,850 / 700 | 15,050 / 1,250 / 900 | 1,300 → 1,250 | 0.96 |
| one team, agents | CPU-ms a MB | 40.2 / 40.9 / 39.0 | 46.1 / 37.8 / 43.5 | 40.2 → 43.5 | **1.08** |
|  | of that, in seals and merges | 19.1 / 17.9 / 18.2 | 21.6 / 17.8 / 20.9 | 18.2 → 20.9 | 1.15 |
|  | KB stored a MB | 207.2 / 207.2 / 207.0 | 199.0 / 210.8 / 199.6 | 207.2 → 199.6 | 0.96 |
|  | KB between nodes a MB | 603 / 595 / 602 | 625 / 603 / 603 | 602 → 603 | 1.00 |
|  | peak MiB, sum of five nodes | 7,065 / 7,148 / 6,511 | 7,521 / 6,842 / 7,024 | 7,065 → 7,024 | 0.99 |
|  | acknowledgments' p99, ms | 450 / 3,600 / 300 | 8,050 / 850 / 600 | 450 → 850 | 1.89 |
|  | in the worst 10 s but the first | 900 / 6,350 / 750 | 14,600 / 1,250 / 800 | 900 → 1,250 | 1.39 |

All 5,340 searches were checked and right, and all 24 clusters held every acknowledged span. Memory is each node's `VmHWM`; the largest was 1,612 MiB in 0.4.0 and 1,705 in `0bfabf69`.

What limits the comparison:

- **The host was shared.** The machine's cores waited for it 1, 101 and 3 s in all in the runs of 0.4.0, and 187, 1 and 13 s in those of `0bfabf69`. Each commit's run with the longest wait has its highest CPU, and a p99 of seconds. In the first run of `0bfabf69`, the one-team shapes took only 73.4 and 73.9 MB/s, against 74.6 and 75.0.
- **The least disturbed runs are about level.** Run 2 of `0bfabf69` took 1.03, 0.98, 1.06 and 0.95 times the mean of 0.4.0's runs 1 and 3, in the table's order. Its one team with agents ended with four segments and not three, as all other one-team runs did, and merged less, which flatters the 0.95.
- **The p99 includes the shared disk,** since twenty nodes and four stores wrote to it. It can't be held against the goal of 150 ms. Leaving out each commit's most disturbed run, it was 300-750 ms in 0.4.0 and 550-850 in `0bfabf69`. Run the shapes in turn to judge that.
- **Not measured:** bytes between zones (the nodes had none), separate machines, spans of 4 KB, and the `dist` profile. Runs were 200 s and not the default 240, and small teams skip a merge in runs this short.

## A second comparison

`d3748317` against 0.4.0, three runs of each in turn. The four shapes ran side by side on one disk, at 75 MB/s for 200 s. All 5,340 searches were right, and no span was lost. These are medians, with 0.4.0's first.

| | 45 teams: collectors | agents | one team: collectors | agents |
|---|---|---|---|---|
| CPU-ms a MB | 29.5, 35.4 | 29.9, 34.6 | 46.8, 53.3 | 42.3, 47.2 |
| KB between nodes a MB | 724, 617 | 527, 535 | 1,220, 724 | 612, 630 |
| acknowledgments' p99, s | 2.2, 7.8 | 2.0, 7.1 | 2.9, 7.7 | 1.9, 6.6 |

Cores waited for the host 45-172 s in 0.4.0's runs, and 121-1,054 s in the others, which probably inflates the ratios. The least disturbed run still took 1.04-1.20 times the CPU.

In each shape every new run's p99 was worse than every old one's, and the least disturbed was the worst. The disk's waits were not measured.

## The p99 follows the disk

That workload ran once more for each build, for 190 s without the last merges, on a host for which the cores waited 5 s and 1 s in all. The new build was `8f8f6fab`.

| The four shapes on one disk | 0.4.0 | `8f8f6fab` |
|---|---|---|
| Acknowledgments' p99, ms | 350-450 | 400-450 |
| In the worst 10 s | 1,300-1,400 | 850-900 |
| GB that the nodes wrote; read | 50.0; 16.4 | 47.9; 17.5 |
| GB that the test stores wrote | 40.8 | 42.2 |

**The regression did not recur, and the new build asks no more of the disk.** The disk moved 210-540 MB/s. Each slow 10 s was slow in all four clusters, and about nine in ten of the slow writes had waited for `holders`.
With the stores' objects in memory, and both builds at once, the p99 was 175-185 ms against 173-250. So the second comparison probably had a slower disk, since 0.4.0 itself took 2-3 s there. Why its new runs were always the worse ones is not known.

Three suspects were cleared. Writes keep their share beside a flood of pages, which `pages_have_the_cpu_before_writes_until_they_flood_it` holds, and these runs have only one search a second.
Long merges don't show, since clusters without them were slow in the same seconds. And three processes that punched holes as a journal's erasure does left another's syncs under 10 ms, on ext4 without a journal.
**Seconds 60-70 were slow in every run of over two minutes, in both builds and also without the stores on the disk, and that is not explained.**

## Where the CPU differed

Both builds ran at once for 150 s under `perf`, without the last merges.

| CPU-ms a MB: 0.4.0, then `8f8f6fab` | 45 teams, agents | one team, collectors |
|---|---|---|
| **Compressing; inflating** | 1.5, 1.5; 0.9, 0.8 | **2.4, 5.4; 1.7, 2.6** |
| Parsing, cutting and tokenizing, with roles and messages | 1.0, 1.3 | 2.1, 2.6 |
| The sheet and the list of words | 0, 0.03 | 0, 0.25 |
| Filters | 1.0, 0.6 | 3.9, 2.8 |
| Sockets, TLS and Tokio | 3.3, 2.9 | 4.2, 3.6 |
| The disk's interrupts, which fell to one cluster's cores | | 0, 0.6 |
| All | 22.1, 20.9 | 38.0, 41.6 |

So format 7 adds about 0.3-0.8, which cheaper filters and fewer calls pay for. The one real loss was [compressing parts](traffic-of-writes.md), which this cluster of one zone had no reason to do.

| Change | Gain by itself | Price |
|---|---|---|
| **Parts are compressed only between zones,** or beyond 16 MiB/s for each core (`write/wire.rs`) | At most the 3.9 above for a wide team's collectors, less about 0.6 for sending. Nothing for agents. With three zones it is a third of that, and less over tunnels | One zone's nodes send each other 1.24 bytes for each of such a team's, not 0.70. Nodes without `--zone` count as one zone |
| **A standby takes its records from memory** (`tails/recent.rs`), and the journal is read without reading ahead | Nodes read 28-77 KB from the disk for each MB, where 0.4.0 read 107-395. By arithmetic the kernel had read five times what a standby asked for. The two were not measured apart. The reads took 0.1-0.25 CPU-ms | Up to 1/64 of the tails' memory |

A journal file's holes are punched again whenever it gets new ones, and all erasing takes 0.3 CPU-ms for 45 teams. [A patch](../experiments/ingest/erase-once.patch) ends the repeats. It passed the journal's tests and the simulation, but was not timed, and is not in the product.

## Side by side

Each run had two shapes of each build at once, on eight cores each and one disk, for 100 s and then all merges. The builds changed cores from run to run. [`rounds.sh`](../experiments/ingest/side-by-side/rounds.sh) does that:

```sh
round r0 disk 100 1 0 old:many-agents new:many-agents old:one-collectors new:one-collectors
```

| | | 0.4.0: runs 1 / 2 / 3 | `fafa1738` | ratios; their median |
|---|---|---|---|---|
| 45 teams, collectors | CPU-ms a MB | 27.9 / 32.8 / 27.5 | 27.6 / 32.3 / 26.6 | 0.99 / 0.98 / 0.97; **0.98** |
| | p99, ms | 129 / 350 / 250 | 134 / 350 / 250 | |
| 45 teams, agents | CPU-ms a MB | 28.2 / 36.0 / 29.2 | 27.4 / 35.1 / 28.7 | 0.97 / 0.98 / 0.98; **0.98** |
| | p99, ms | 120 / 1,300 / 138 | 129 / 1,000 / 143 | |
| one team, collectors | CPU-ms a MB | 43.5 / 55.7 / 46.5 | 41.3 / 50.9 / 42.0 | 0.95 / 0.91 / 0.90; **0.91** |
| | p99, ms | 135 / 3,050 / 150 | 152 / 1,750 / 147 | |
| one team, agents | CPU-ms a MB | 41.4 / 48.1 / 40.4 | 40.6 / 46.1 / 39.0 | 0.98 / 0.96 / 0.97; **0.97** |
| | p99, ms | 129 / 350 / 250 | 133 / 450 / 250 | |

No search was wrong, and all 24 clusters held every acknowledged span. Seals and merges took 0.99-1.04 times as much, and the median acknowledgment came up to 3 ms later on a quiet host.
In the second runs the cores waited 372 and 644 s for their host, which raised both builds' CPU by up to 28% and hardly moved the ratios. **That is more than the differences that were sought, so runs in turn can't settle them on such a host.**

These runs are half as long as the earlier ones, so more of their merging comes after the sending. A shared disk also gives both builds the same stalls, so their p99s here say only that neither copes worse.

## What stands in the way of 0.85

The profile is [as flat as before](ingest-stages.md). For 45 teams, text takes about 6 of the 21, the kernel 5.5, and Tokio, the allocator and copying 3.3. A wide team's standby indexes its text a second time, for about a tenth, and pages need it.

**The first 10 s after a start at full rate are not mended.** Their p99 was 2.65 s in the last run at full size. By the code, a fast team's writers are evened out only after four loops of a second each, one after another:
its group's leader takes the rates, reports them with a heartbeat, the root leader plans, and gateways hear with their heartbeats. A team that is too slow to be widened at once shows its rate later still, since the ledger halves the gap each second and the report is a mean of that.
Waking each loop from the one before should take that from about six seconds to two. It was not built.

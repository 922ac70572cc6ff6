# Ingest in format 7, beside release 0.4.0

**`0bfabf69` takes 1.08-1.17 times the CPU of release 0.4.0 (`d4c2273b`) at the median, so it misses both goals, 0.7 and 0.85.** The ranges overlap in all four shapes, so three runs don't establish the size of the loss.
Collectors cause 17% fewer bytes between nodes with 45 teams, and 44% fewer with one. Stored bytes fall by 2-4%.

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

**The p99 may be a regression.** In each shape every new run was worse than every old one, and the least disturbed was the worst. The disk's waits were not measured. Run the shapes one at a time to find the cause.

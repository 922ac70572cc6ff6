# Ten times the history, and ten times the nodes

## The problem

Thirty days are 4 PB, of which the largest team has 540 TB in 67,000 segments. A review had listed what grows with segments and with nodes, by arithmetic. Format 7 is about to freeze, so the question was whether any of it needs other bytes.

## One team of 67,000 segments

Three nodes of `a6216239` had one team of the rig's small segments, with a seal every second. Tables were far larger than the caches, so the pages are cold. Each column is one run, and CPU is by the nodes' counters.

```sh
tidewrack-rig job --rig small --stores 1 --nodes 3 --loads 1 --segments 67000 --teams 1 --ledger-groups 1 --rate 2MB --connections 20 \
    --node-arg=--seal-after=1s --node-arg=--memory-cache=200MB --memory-limit 6GiB --disk-cache 0 --quiet 30 --bursts 40:no-counts,40:no-counts ...
```

| | 6,700 segments | 67,000 |
|---|---|---|
| Upkeep, CPU-ms a second, on all three | 23 | 218 |
| What is in no team's turn | 152 | 217 |
| The busiest node, cores | 0.12 | 0.35 |
| The ledger on each voter, MB | 10 | 103 |
| Written to the bucket, with checkpoints, MB/s | 2 | 5 |
| Lists of tables and other such calls, MB/s | 0.3 | 1.1 |
| A page's CPU in the second burst, ms | 31 | 62 |
| `restore --quick`, s | 0.7 | 4.0 |

All 160 answers were right. **So the ledger's cost is not flat, but it is a quarter of a core on one leader.** No walk stands out: choosing columns is 6%, and the rest is the merge policy, the lists, the plan, outlines, and copying the view's map.
Each is a loop over records in memory, so making it incremental changes no stored byte and no message. Only checkpoints in slices would, and whole ones cost about 3 MB/s here.

What does not fit is the tables. At 400 TB a node of a hundred plans 4.4 GB, so at 4 PB it would plan 44 GB, and memory holds 3.3. That takes a disk cache of 60 GB on each, or a thousand nodes, of which a team can use only 128. Counts were not run.

### Walking less often

A leader now plans a team's merges, and makes its lists, once in as many rounds as the team has 8,192 segments (`Layout::rounds_per_walk`). At 67,000 that is every 3.2 s for merges and every 12 s for lists. Under 16,384 nothing changes.
Making each walk incremental would have changed the view's map, the outlines and the merge policy, and was not done. The command above, on builds with assertions, one run each:

| CPU-ms a second, on all three | 6,700 segments | 67,000, before | 67,000, paced |
|---|---|---|---|
| Upkeep | 26 | 230 | 111 |
| What is in no team's turn | 150 | 348 | 271 |

**That halves it, and it is still not flat.** Each node's plan of tables, the purge's rounds, the outlines and the copy of the map still walk all segments. The last two are on a page's way, whose cost is unchanged.

## 900 teams with thirty days of segments

Three nodes on five shared cores had 494,480 of the small segments, which is the number that 4 PB have, in 16 groups. Their caches held 0.6 GB of 431 GB of tables, and they sealed up to 100 extents a second. It is one run.

| | |
|---|---|
| The plans of directories and volumes; the store's start; `restore --quick`; the nodes' start | 30; 8; 41; 51 s |
| The ledger on a node that votes in all groups | 764 MB, or 1.5 KB a segment |
| Its peak memory | 3.6 GiB |
| Upkeep at rest, on all three | 0.23 cores |
| Top 20s, all cold: median; p99 | 5.9; 11 s. The nodes were overloaded |
| Their CPU, by kind | 9-60 ms |
| Counts | **Three of five got no answer in 30 s.** The final count got through 295 of 900 lanes in its 45 s |

All 87 answers were right. So the ledger takes that size, and the run says nothing of latency. **4 PB has not been searched warm.** By arithmetic it needs this:

- Tables are 3.9 TB. A hundred nodes hold them in 39 GB of disk cache each, and a thousand in 4 GB each.
- The largest team's are 520 GB, on 128 nodes at most. To keep those in memory beside their other teams', these need about 16 GiB.
- Its group has 90,000 segments, or 140 MB on each voter. The five founders start with all groups, so they need 8 GiB.
- Twelve test stores take 11-18 minutes to give the tables out, which is why the 950 machines were not asked to.

## Dials on a hundred machines

These are the nodes' counters in a run at full size, of `a6216239`.

| When | Dials | It grows with |
|---|---|---|
| The first 32 s of ingest | 9,484, about 95 for each node | Pairs of a gateway and a writer or leader. That is all pairs here, but no more than there are agents |
| A node is killed | 4,927 in 9 s; 8 a second by each at first | The nodes that called it |
| A zone is frozen | 16,657 in 21 s; 20 a second by the median node | Pairs of a frozen node and one that called it |
| Steady ingest | 22 a second in all | |

No node made more than 45 a second. By arithmetic, a thousand nodes with the same 30,000 agents have 30 at each gateway, so a node's peers and dials do not grow, and only a leader's or a wide team's writer's callers do. [A thousand processes](a-thousand-machines.md) agree, under a lighter load.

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

## Dials on a hundred machines

These are the nodes' counters in a run at full size, of `a6216239`.

| When | Dials | It grows with |
|---|---|---|
| The first 32 s of ingest | 9,484, about 95 for each node | Pairs of a gateway and a writer or leader. That is all pairs here, but no more than there are agents |
| A node is killed | 4,927 in 9 s; 8 a second by each at first | The nodes that called it |
| A zone is frozen | 16,657 in 21 s; 20 a second by the median node | Pairs of a frozen node and one that called it |
| Steady ingest | 22 a second in all | |

No node made more than 45 a second. By arithmetic, a thousand nodes with the same 30,000 agents have 30 at each gateway, so a node's peers and dials do not grow, and only a leader's or a wide team's writer's callers do. **No run has checked that.**

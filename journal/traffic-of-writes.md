# What a write sends between nodes

## The problem

At [full size](full-size.md), ingest alone took 0.6 cores of each node, and its 25 MB/s of traffic 0.4 more in the machine's network, which costs by the packet and by the byte. Pages waited behind both.
Between zones, bytes also cost money. The goal there was 0.25 bytes for each one ingested.

By arithmetic, each of 100 nodes made these calls in a second: 114 with parts, 83 with records, 43 with proposals and 55 for Raft. About 45% of the packets are bare acknowledgments.
A profile of one node is flat: the kernel 27%, zstd 9%, indexing 9%, tokio 6%, libc 6% and the allocator 5%. So the work went into bytes and messages.

## The steps

| Step | Switch | |
|---|---|---|
| Compress parts | `zstd` | It reverses [plain parts](plain-parts.md), which weighed only the process's CPU. Contexts are kept (`write/wire.rs`) |
| Relay records | `relay` | Of a zone's two holders, one gets a record from the writer. The other gets it from that one, when the writer names it (`write/relay.rs`). The writer counts only a holder's own answer, and sends the record itself if anything is amiss |
| Hurry the same holders | `prompt` | All of a writer's extents hurry one holder in each other zone, so the others can be relayed to (`tails/standby.rs`) |
| Call the others half as often | `leisure` | Within 240 ms, where it was 120 |
| A near writer for agents | `near` | In the gateway's zone, if that has its share of the team's writers (`write/split.rs`). Not for a collector's parts: a trace must keep to one writer, or its text is stored again |
| Fetch only the layout | `layout` | A writer's resend check needs the segments, and not every commit (`views/mod.rs`) |
| Fewer pings | `pings` | A part is expected to take a tick, so its writer is pinged 100 ms later |
| Raft's patience | `overdue` | A resting follower is called after twice the usual time of a commit, and not after 8 ms |
| A first write waits for the tick | `first` | If its gateway is saving others |
| TLS buffers 160 KiB | `tls` | A part leaves in one write |

## What each gained

`experiments/ingest/traffic.patch` undoes the steps that `TW_OFF` names. Nine nodes in three zones shared four cores of a busy machine, and took 20 MB/s from the collectors of 80 teams. Figures are for each MB, from `/metrics` and the kernel, over 13 s of one run.
The build was barely optimized, so only counts are given.

```sh
TW_OFF=relay TIDEWRACK_WRITER_RATE=1MB tidewrack-harness fleet --nodes 9 --zones 3 --real-links --rate 20MB --seconds 26 --teams 80 --connections 1500 --up-arg=--ledger-groups=2
```

| Undone | KB between nodes | KB between zones | Messages | Packets |
|---|---|---|---|---|
| nothing, two runs | 757, 723 | 456, 443 | 88, 88 | 182, 178 |
| `zstd` | **948** | **599** | 86 | 186 |
| `relay` | 743 | **555** | 84 | 181 |
| `prompt` | 699 | **516** | 83 | 174 |
| `leisure` | 759 | 469 | **95** | **195** |
| `layout` | 731 | 434 | 86 | 178 |
| `pings` | 717 | 440 | 85 | 178 |
| `overdue` | 709 | 433 | 88 | 183 |
| `first` | 716 | 431 | 87 | 182 |
| `tls` | 722 | 436 | 86 | 182 |
| all | 936 | 696 | 89 | 205 |
| nothing, with agents | 771 | 437 | 115 | 224 |
| `near`, with agents | 749 | 461 | 112 | 218 |

- Compression and the relay make nearly all of the gain in bytes. The relay costs two calls a MB, which the longer leisure pays back.
- The last five steps show nothing by themselves at this size. `layout` is meant for a team with dozens of writers, and a test shows it to fetch under a twentieth of the bytes. `overdue` is meant for commits that take over 8 ms, as between real zones. Neither was measured there.
- A near writer took the parts that cross zones from 176 KB to 150. I had expected a gain of 70. Probably too few teams have a writer in each zone of nine nodes.

At 70 MB/s, in better optimized builds before and after all steps but `near`, `layout` and `first`, bytes fell from 903 KB to 590, packets from 113 to 93, and messages from 45 to 43. CPU was 28.0 and 27.2 ms, which is within the noise.

**The goal is missed.** In that run about 370 KB a MB crossed zones: 210 of parts and 147 of records. The records are near the least for two copies in other zones. Parts would have to stay in their zone, which only clients that send a trace to one zone can bring about.

## What it costs

- For up to 240 ms only a bare majority has a record. An acknowledgment never promised more.
- A silent writer is given up 100 ms later.
- Two holders, not three, share the rebuilding of a lost writer's tails.
- A holder keeps the last second's records in memory, up to 16 MiB.
- Compressing parts takes about 3 CPU-ms a MB in the process.

## Ingest on few nodes

With the hidden `--ingest-on-few` on every node, a writer takes twice as much of a team, and the root leader lists only as many nodes for writing and holding as the rate needs (`members/homes/ingesters.rs`). That is about half at full size. Gateways and searchers stay as they are.

In the run above it cut messages from 88 to 78, packets from 180 to 165 and syncs from 29 to 25. The busiest node did a fifth more. It is off: [at full size](full-size-7.md#ingest-on-few-nodes) the p99 was the same, and its first half minute was worse.

## At full size

One run of the main job had all these steps, with ingest on all nodes. These are 33 s at 1.52 GB/s, before any burst. Two load machines fell behind, so the times are too long by an unknown amount. *Before* is the earlier run, which differs in much else.

| | Before | After |
|---|---|---|
| MB/s that a node sent | 25 | 18 |
| Cores, computing | 0.6 | 0.62 |
| Cores, sending | 0.4 | 0.35 |
| p99 of acknowledgments, in each 10 s | 350-500 ms | 500-1,400 ms |
| The same after the start | 5-14 s, for 40 s | 4.6 s, for 20 s |

**The CPU did not fall.** I had predicted 0.55 and 0.32 cores. Compression costs the process about what the fewer bytes spare the network.

Nodes sent each other 0.70 bytes for each one ingested, and 0.43 between zones. In a second the cluster made these calls for 4,300 requests, with 76,000 socket writes and 11,400 syncs:

| Parts | Records | To the ledger | Raft | Other |
|---|---|---|---|---|
| 11,500 | 7,300 | 5,900 | 5,700 | 2,300 |

I had expected 2,500 for Raft. A leader made 300 to 540. That includes the heartbeats that confirm its reads, which may be half. The other calls are probably those of `write/standstill.rs`, which asks the root's voters for each request that has copies.

So **a cluster of 20 nodes or more has a Raft tick of 20 ms** (`mesh/src/raft/departures.rs`). It should add 5 ms to the mean acknowledgment. I expected it to halve Raft's calls.
But with one group and 50 MB/s from agents, 19 local nodes made 343 a second and 20 nodes 295, with 835 and 755 syncs (one run each). Probably commits already bunch behind the records' tick. At full size that would be 1-2% of the CPU.
Smaller clusters keep 10 ms, since a few clients that send one request after another would be slowed to half.

## Not built

| | |
|---|---|
| Delayed TCP acknowledgments by force | 2% of the packets |
| Commits proposed by a writer | As many messages |
| Parts through one node of each zone | A hop more for each part, and the same bytes between zones |
| Asking the writer which text it lacks | Twice the parts' messages. It is now [an option](excerpts.md) |

## Slow acknowledgments

In the first 40 s after a start at full rate they took 5-14 s. The root leader dropped its plan of writers whenever any weight had changed meanwhile, and among 100 busy nodes one nearly always has. So fast teams kept too few writers.
It now proposes the plan again (`members/leader.rs`). That cause was found by reading, and was not reproduced.
At full size the parts then reached their steady number within 6 s, and refusals ended after 10 s. In those seconds the nodes also dial each other 6,500 times.

**The goal of 150 ms is missed.** The median is 97 ms, and about a sixth take over 150 ms at their gateway. `slow_writes_total` says [which stage](../docs/internals/writes.md#slow-writes) took longest: `commit` in 46% of those, `transit` in 23%, `holders` in 16% and `lane` in 9%.
No one leader or disk stands out. Event loops were ready without a core for 0.4 s in each second that they ran, hosts took up to 1.2 of a node's two cores, and a request passes through some ten nodes.
Beside the heaviest burst, loops waited so long that peers took them for silent, which fails their calls.

Where nodes are starved, as just after the start, `lane` grows most. A part holds its team's lane while it waits for the CPU, about three times, and all others wait behind it. That is not mended.
A late span that replaces a sealed one needs two rounds of reads, so it can't meet 150 ms on a store that takes up to 100. Those were 0.3% of requests.

# What a write costs beside its index

## The problem

On real machines ingest kept 1.1 cores of a node busy, and only 0.3 of that was indexing. The goal was 1.5 times the MB per CPU-second
on real traces, with fewer messages and fsyncs. **It was missed: the gain is 1.09 to 1.17 times on real traces, and 1.01 to 1.09 on others.**

There are two workloads. *Real* is `ingest --real` with 3.26 GB on three nodes, in plain requests of 1 MB. *Fleet* is `fleet --nodes 5
--rate 75MB --seconds 15 --teams 45`: 3,304 zstd requests of 340 KB on average, five replicas and five voters. Both ran on loopback and a
memory file system, on 32 cores under a load of 40-130. CPU moved by a fifth between runs, so the builds ran side by side where the
machine could carry that. The counts, from the kernel's tracepoints, repeat within 2% in the fleet.

## Where the time went

| `perf record`, CPU-seconds | real | fleet, 20 s |
|---|---|---|
| the runtime's threads: sockets, Raft, disks | 14.2 | 20.5 |
| of that, in system calls | 6.4 | 8.5 |
| cutting, tokenizing and making the record | 4.0 | 7.1 |
| seals and merges | 3.7 | 1.0 |
| inflating and parsing at the gateway | 0.3 | 2.2 |
| encoding a part for its writer, and parsing it there | 0.6 | 0.4 |
| framing a record for its holders | 0.1 | 0.15 |

The plan had been to stop copying records, and to parse once. Those are the last two rows, 2-3% together. Messages and wake-ups are over
half, and no function among them stands out. The one peak was unforeseen: a seal found the first piece of each run by a binary search,
twice, and real traces have many short runs.

## What changed

- **A Raft follower whose answer came too late to count rests** for up to 100 ms, and then takes all that was added in one call and one
  fsync (`mesh/src/raft/quorum.rs`). Those that are furthest on never rest, so nothing needs to rank them. Nobody rests while a command has
  taken over 8 ms, or during a hand-over or a change of voters.
- **Of three holders only one other is hurried**, as two are of five. The writer's own copy goes straight to its journal.
- **A table of every 32nd position** replaces the binary search. Laying out and writing recipes went from 1.1 CPU-seconds to 0.4.
- **A span is digested once**, by the tail: 0.33 CPU-seconds became 0.13.

| | before | after |
|---|---|---|
| real, MB per CPU-second, five pairs | 160, 157, 140, 156, 152 | 175, 172, 160, 183, 174 |
| real, fsyncs and socket writes for each MB | 6.0, 19.6 | 4.7, 16.9 |
| typical generated traces, MB per CPU-second | 96, 88 | 98, 91 |
| their acknowledgments at 48 MB/s, p50 in ms | 9, 10 | 9, 9 |
| fleet, CPU-ms a MB, in turn | 18.5, 19.3, 18.8 | 18.2, 17.7, 18.2 |
| fleet, fsyncs and socket writes for each request | 9.1, 27.5 | 7.6, 24.7 |
| fleet at 60 MB/s, side by side, p50 in ms | 8, 15 | 8, 16 |
| the same, p99 | 108, 70 | 119, 82 |

The counts include the cluster's start, its heartbeats and the test store. The later build also has a few unrelated changes.

## What it costs

- A commit waits for the follower that was quickest last time, not for the quickest this time. If that one has failed, the next commit takes
  8 ms longer. The same holds for a record with three replicas.
- Where commits usually take over 8 ms, followers hardly rest, and little is saved. It was not measured with real disks or zones.
- For up to 100 ms only a bare majority has a commit or a record ([now 240 for a record](traffic-of-writes.md)). An acknowledgment never promised more.
- A follower that is behind can't win an election, so one of two may have to wait for the other's timeout, which is still at most 600 ms.
- The table takes a bit for each token of a tail.

## What lost

**Committing once for each tick** (`experiments/ingest/commit-tick.patch`). A gateway at the target's rate has 60 requests a second for eight
groups, so it would rarely have two for one group in a tick that an acknowledgment can afford. The patch holds commands at the leader
instead, where all gateways' meet. With a tick of 20 ms the fleet had 7.0 fsyncs a request in place of 7.6, and no less CPU (18.1 and 18.8
CPU-ms a MB), while the median acknowledgment went from 13 and 9 ms to 22 and 18. A busy group's commands already leave together.

## What was not built

- **Fewer threads for the sockets.** With 2 in place of 16, real traces gave 175, 186 and 180 MB per CPU-second against 160, 183 and 174. A node
  of two cores has one already, and the effect on searches was not measured.
- **Inflating once.** The gateway needs the trace ids to choose writers, so only a team with one writer could skip it. At most that saves
  the gateway's 7% of the fleet's CPU. On loopback a part is sent plain, so the writer's second inflating is not in these figures.
- **One fsync for the journal and the Raft logs.** They would have to share files, and the journal fills the disk only up to a reserve that
  is there for Raft.
- **Keeping log files open**: opening them is 1.3% of the fleet's CPU.

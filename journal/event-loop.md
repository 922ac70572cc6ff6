# Writes on the event loop

## The problem

Up to its acknowledgment a MB cost a cluster 24-26 CPU-ms. A bare loop with the same messages, replicas and index code took 10. The
difference was spread over wake-ups, fsyncs, Raft and a second inflating, and no function stood out ([write-cost.md](write-cost.md)).
The goal was 11. **It was missed: the cost is now 18**, which is 1.8 times the bare loop in place of 2.4.

The workload is `fleet --rate 75MB --teams 45 --connections 1500` on five nodes of `--cores 2` that share six cores, with five replicas,
one ledger group and an ext4 disk. Nodes are named `localhost`, so parts are compressed as for a real link. A figure is all the nodes' CPU over
10 s in which nothing is sealed, on a quiet machine. Four clusters ran at a time, on cores of their own but on one disk. The bare loop has no
HTTP, ledger state, resend check or failures.

## What each change gained

Each row turns one thing off, in the same build. Two copies of the whole build differed by up to 3.8 in one round, so a difference under 1 says little.

| | CPU-ms a MB, three rounds | median, against all changes | switches a MB | acknowledgment, p50 in ms |
|---|---|---|---|---|
| the bare loop | 11.9, 10.0, 10.1 | | | 8 |
| format 2's last commit | 27.1, 23.1, 24.6 | +6.6 | 219 | 15 |
| **all changes** | 16.5, 16.7, 18.6, and 20.3, 17.5, 18.3 | 17.9 | 125 | 19 |
| the gateway inflates every request | 24.0, 21.0, 21.6 | +3.6 | 124 | 22 |
| every step runs on the pool | 20.1, 19.1, 18.6 | +1.2 | 160 | 17 |
| logs are appended through the page cache | 19.6, 18.7, 18.6 | +0.8 | 141 | 20 |
| commands wait only while others are uncommitted, for 4 ms | 18.1, 18.0, 18.4 | +0.2 | 144 | 14 |
| no Raft follower rests | 19.7, 18.5, 19.3 | +1.4 | 137 | 19 |
| every holder gets each record at once | 18.6, 18.2, 20.1 | +0.6 | 161 | 18 |

The row of inflating overstates its change: the earlier build also passed a request's zstd on after inflating it, and this switch compresses it anew.
Resting followers and lagging holders stay. They save 12 and 36 switches a MB, and each is a message that costs more between machines than here.

Real traces (`ingest --real`, 1.8 GB in plain requests on three nodes) gain less, since nothing is inflated. Side by side on a busy machine, a build without
link-time optimization took 8.1 and 8.9 CPU-ms a MB, against 8.7 and 10.8 with the first four changes off. The 99th percentile of acknowledgments
in the fleet was 84-108 ms before and 89-144 after, where the bare loop had 35-166. Twenty nodes shared the disk, and its part in that was not measured.

**Passing a request on whole** (`write/packed.rs`). The gateway needed only trace ids. For a team with one writer it now needs nothing, and
otherwise it inflates one block for the first trace. The writer turns down whatever is unusual before it writes, so limits and messages stay in one
place. A request of many traces would share less text this way, so a gateway stops while under three quarters of a team's spans land where they belong.

**Steps in place** (`engine/src/loop_share.rs`). Tokio's thread is the loop: connections, calls, Raft and now short steps of writes and searches
all run on it. A team may have an eighth of its time, and all a third. The rest goes to the pool, as do floods, crowds and upkeep. A step that
might be long never starts there. At first every index operation did, until a count of 1,000 terms was seen to take seconds in one step.

**Direct writes over zeros** (`mesh/src/disk/direct.rs`). On a busy machine an append of 24 KB and its sync took 418 µs of CPU, an overwrite 297, and
a direct overwrite 205. A ring of reused files would need a new format, and wiping for deleted text. Writing zeros ahead needs neither, since every
reader already stops at them. The disk gets 800 KB for each MB of input in place of 450, and a tail is rebuilt from the disk, not from the page cache.

**A tick of 10 ms for commands that overlap** (`mesh/src/raft/departures.rs`). Its gain in CPU is within the noise here, though it saves 19 switches a MB, and it adds 5 ms.
It caps a group at 100 rounds a second, which is for the leaders of a large cluster. One of 20 ms gave 17.8, 16.3 and 16.5, at a p50 of 25 ms.

**Not timed alone.** A read is confirmed by a bare majority, in two calls in place of four. The watchdogs of all peers tick together.

## Bodies pay for the sockets

A large HTTP/1 body used to move its connection to the pool ([restraint.md](restraint.md)). Now any body, also of HTTP/2, is charged a nanosecond a byte, and once its
team is over its share it isn't read on until the team has had a turn on the pool (`api/server/toll.rs`). The figures are other teams' median under
a flood, against unloaded, from `overload` on three nodes that share four cores of a quiet machine.

| flood | moving connections | paying |
|---|---|---|
| spans of 20 MB | 1.54, 1.57, 1.14 | 1.66, 1.71, 1.65 |
| repeated text, open loop | 1.71, 1.86, 1.47 | 0.99, 1.38, 1.11 |
| the same, 96 at a time | 1.78, **2.26**, **2.73** | 1.49, **2.51**, 1.65 |
| tiny spans | 1.32, 0.96, 1.22 | 0.95, 1.09, 0.89 |
| reads of a large trace | 1.05, 1.13, 1.36 | 1.61, 1.37, 1.33 |
| cheap searches | 1.12, 1.10, 1.44 | 0.96, 1.21, 0.91 |

The unloaded median was 2.3-3.5 ms before and 2.5-3.6 after. Before, the flood of cheap searches got 3,643, 2,172 and 1,752 answers a second, and after 2,090, 1,889 and 813.

## What was not built, or not kept

- **Another Raft library.** openraft and our code around it are 5% of a profile, and its tasks' share of Tokio perhaps as much again. raft-rs has a core without I/O, but its last
  release is of 2023, and every assumption in [raft-recovery.md](raft-recovery.md) would have to be shown again. That risk is not worth 1-2 ms.
- **One log for the journal and Raft.** With the tick, Raft makes about a quarter of the syncs, and one is saved only if it falls due with a record. By arithmetic that is
  under 0.3 ms a MB. It would put votes behind large records, and let one bad sector harm both.
- **Submitting writes from the loop.** Docker's default profile refuses io_uring, and Linux's older interface may block its caller on the file system's journal. A loop that
  waits for a stuck disk looks like a dead node.
- **Tokio's runtime of one thread**: 19.0, 17.9 and 16.7, so no gain.
- **Deleting the restraint.** A fixed share can't tell a flood from an incident's burst or a steady large team, and on shared cores the pool itself is what delays the sockets.
- **Deleting the bouncer.** Without it a flood of cheap searches got 1,300, 644 and 921 answers a second, against 2,090, 1,889 and 813.

What is left above the bare loop is flat. In a profile of a busy machine the kernel had 32%, a third of it for waking threads, Tokio 8% and the allocator 5%.

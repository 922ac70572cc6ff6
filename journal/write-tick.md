# Records leave on a tick

## The problem

A request of a wide team made 25 messages and 9 fsyncs, and a small team's 13 and 5. In a profile of the wide team, the three kernel functions that wake threads and switch between them had 19% of all CPU,
and no function of ours had 3%. Records were batched only while a call or a sync was under way, and on a quick disk none is: a node at 15 MB/s syncs 200-400 times a second.

The goal allows an acknowledgment 150 ms, of which about 20 were used.

## The options

| | |
|---|---|
| Each journal syncs on a tick of its own | The prototype: 3.8-5.5 CPU-ms a MB less at 20 ms. But a writer has one call under way, so a record waits for the tick that ends that call, and then for a whole one more |
| Each writer sends on a tick of its own | Not built. A record waits for one tick, but a holder syncs once for each of its writers |
| **Writers send on a tick of the wall clock, and holders sync 4 ms later** | Chosen (`write/tick.rs`). One wait and one sync, so the tick can be 40 ms. If clocks differ by more than a few ms it becomes the row above, and nothing else depends on them. At full size it [saves few syncs](calls-of-a-write.md#at-full-size) |
| Gateways batch their parts on the tick too | Not built. It adds a second wait. A gateway has six parts in a tick, and on a hundred machines those go to different writers |
| A longer tick for Raft | Not needed. Commits now come in one bunch after each tick, and share its rounds |

## Who waits

A tick would cap a client that sends one span after another at 25 a second. Raft's rule, to wait only while commands overlap, protects one such client but not two.
Neither the writer nor the journal can tell sixteen of them from a thousand agents. The gateway can, since an exporter's connection is idle between its batches (`write/connection.rs`).

So a record waits only if its connection had been idle for 100 ms after an earlier write, and its writer has had another record within that time. A record that can't wait takes the waiting ones along.
The price is that clients which reconnect for each request, or which come through a balancer's few busy connections, cost what they did before. So does a collector while it works off a backlog.

## What each step gained

`experiments/ingest/steps.sh BIN cost` ran one build without link-time optimization, with the switches of `switches.patch`. Six clusters ran side by side on an idle machine of 32 cores and one disk, three times.
Each had five cores for its five nodes, its store and its load, at 75 MB/s for 35 s with real links. A connection's first request does not wait, and those were a fifth of all.

Figures are CPU-ms a MB without seals and merges, since in so short a run those begin in some clusters and not in others.

| | CPU-ms | messages | socket writes | fsyncs | acknowledgment's p50, ms |
|---|---|---|---|---|---|
| **one team, collectors** | 25.3, 22.3, 23.7 | 42 | 44 | 8.0 | 47-51 |
| without the tick | 30.0, 27.1, 28.7 | 68 | 70 | 25.8 | 22-24 |
| with [parts compressed](plain-parts.md) | 28.4, 26.0, 27.1 | 42 | 42 | 8.1 | 49-52 |
| requests inflated as a stream, on the pool | 25.5, 22.9, 24.1 | 42 | 43 | 8.0 | 47-49 |
| each message written at once | 25.3, 22.6, 23.7 | 42 | 47 | 8.0 | 48-49 |
| a part appended by a task of its own | 24.9, 22.8, 23.8 | 42 | 44 | 8.1 | 47-50 |
| **one team, agents** | 18.8, 17.8, 17.0 | 33 | 32 | 6.3 | 36-38 |
| without the tick | 22.0, 21.2, 20.7 | 45 | 46 | 17.9 | 17-18 |
| with the writer chosen by connection | 18.1, 17.0, 16.8 | 33 | 32 | 6.3 | 36-38 |
| **45 teams, collectors** | 15.7, 15.2, 14.8 | 26 | 28 | 5.6 | 35-38 |
| without the tick | 17.8, 17.6, 16.9 | 34 | 36 | 14.0 | 17 |

The worst p99 in 10 s was 73-87 ms with agents, and 68-74 for 45 teams, where it was 37-47 without the tick. The wide team's collectors filled their five cores: they had 165-300 ms with the tick, and 173-250 without.

**The writer by connection** spares the gateway a block of 128 KiB, or 130 µs, for each request. I feared that it would share less text, since a client's second connection has another writer. The bytes between nodes did not rise.
The build that was kept is more careful than the measured one: it wants two repeated traces in a connection's last eight requests, not one in six, and counts only unhurried requests of one trace.

**One write for all ready tasks** saves a twentieth of the socket writes, and no CPU that shows. It stays for real links, which charge for each packet. **A buffer of 16 KiB under TLS** was not timed: its switch kept the cluster from starting.

**Appending in place** gained nothing here either. A part used to queue for the CPU twice more while it held its lane. It can still lose the CPU there when its slice of 0.5 ms ends. A task that works through each lane's queue
was not built: it would have the same slices, and the scheduler already serves a team's oldest request first, which is the lane's.

## Fat link-time optimization

It had gained 3-5% before the acknowledgment. Its last step has one thread, and took 698 s for release 0.2.0 on a busy machine. CI has four minutes to spare, so the profile stays thin.
`--profile dist` gives it to whoever builds seldom.

## All together

The goal was half of release 0.2.0's CPU, and 0.7 was required. **Both are missed.** These are `shapes` with 60 s of sending, in three alternating pairs of runs, with the first steps of the faster indexer too.
[The manual of that time](figures-to-0.4.md#the-four-shapes) has the rest of the figures.

| CPU against 0.2.0 | collectors | agents |
|---|---|---|
| 45 teams | 0.83, 0.78, 0.76 | 0.84, 0.82, 0.76 |
| one team | 0.81, 0.70 | 0.79, 0.81 |

In the third pair, 0.2.0 did not finish the one team within the run's time. Each connection's first request waits for no tick, and in so short a run those are 7-12% of all.

A wide team's request makes 15 messages and 2.4 fsyncs, and a small team's 10 and 1.8. The difference is its parts' calls and their replies.

The profile that is left is flat. For 45 teams of agents on a busy machine, the kernel has 25%, zstd 11%, the tail's index 9%, Tokio 6%, the allocator 6% and copying 5%.

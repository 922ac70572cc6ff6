# The calls, syncs and wake-ups of a write

## The problem

At [full size](full-size-7.md) ingest took 0.51 of a node's two cores, and its packets 0.34 more. Two rounds of tuning had found a flat profile. So this round counted first.

These are means of the hundred nodes over 33 s of steady ingest, in the early run of format 7. A node took 43.5 requests and 15 MB in a second.

| In a second, on one node | Calls | What set the number |
|---|---|---|
| Parts | 116 | A wide team's request has about seven spans, and each may belong with another writer |
| Records | 75 | Two holders on each tick, and three calls in 240 ms for the other two |
| Commits | 43 | One for each request |
| Queries of the ledger | 15 | Mostly routine: what can be dropped, new segments, and the limits |
| Raft | 57 | A leader made 355. By arithmetic 100 carried commands, 60 were for resting followers and heartbeats, and **190 confirmed those queries** |
| Others | 25 | Not told apart then. `peer_calls_total` now does |
| Syncs | 117 | **A node without a vote made 80-93, where the tick should give 25** |

The syncs show that the tick did not work there. I took the cause to be the machines' clocks, which agree only within tens of milliseconds. [That was wrong, or not all of it](#at-full-size).

A fit over the nodes of a later run gives the tunnel 0.15 ms for each write to a socket and 2.4 ms for each MB, and the process another 0.15 ms a write. The nodes differ little, so those are rough.
On local nodes with one loop, a profile has zstd at 20%, cutting and indexing at 17% and parsing at 2%. The rest is spread over sockets (15%), Raft (6%), the disk (6%), HTTP (5%), Tokio (9%) and the scheduler (4%), at about 0.5 ms for each call or sync.

## The changes

| Change | Where | What it costs |
|---|---|---|
| **Routine queries wait for the next command's round.** They stay linearizable, and get a round of their own after 60 ms | `Query::is_routine`, `mesh/src/raft/running.rs` | Those queries take up to 20 ms more. Searches' barriers are as before |
| **A follower that takes entries gets no heartbeat** | `mesh/src/raft/quorum.rs` | The longest gap between two calls is 140 ms, not 100. The shortest timeout is 150 after a lease of 300 |
| **Records that nobody waits for leave 4 ms before a tick,** so that they share its sync even through a relay | `write/tick.rs` | |
| **A part under 12 KB joins its request's largest** | `write/split.rs` | Its text is indexed again if its trace repeats it on another writer, until a merge |
| **A record's receipts wake its writer once,** not three times, and the journal is woken only for an earlier sync | `write/tally.rs` | |
| **A long view is encoded and decoded off the event loop** | `Machine::is_long` | Two more wake-ups for such a view |
| **A tail's sketch is extended 32,768 positions at a time,** since each extension fetches 256 KiB of rows | `index/src/tail/sketch.rs` | A phrase of common words scans up to that many more positions in each tail |

The 12 KB are from arithmetic. A part's call costs about 1.2 ms with the tunnel, and a KB of distinct text about 0.055 ms with its copies, seal and merges. They meet at 22 KB.
A request of 60 small spans to a hundred writers now goes to one, where it made some 45 parts.

## What they gained

Two clusters of nine nodes in three zones ran at once on the same eight cores, beside compilers, in the `quick` profile. Each took 50 MB/s from the collectors of 40 teams, with two ledger groups and a writer for each 1.5 MB/s.
The figures are for each MB, over 20 s of one run. The sketch's change is not in them.

| | Before | After | From |
|---|---|---|---|
| Parts to other zones | 5.20 | 3.90 | small parts |
| Raft's calls to other zones | 5.71 | 4.57 | heartbeats and queries |
| Messages | 56.8 | 46.8 | both |
| TCP segments between nodes | 89.5 | 78.8 | both |
| Syncs | 13.6 | 12.0 | probably the earlier departure |
| Slices of the scheduler | 68.5 | 49.3 | receipts, and fewer parts |
| KB between nodes | 632 | 624 | So the small parts' text cost nothing that shows |
| CPU-ms | 41.8 | 39.1 | |

**The goal was half, and is missed.** The steps were built together, so the last column goes by which counter each can move.

### At full size

One run had all of that but the sketch's change, and one more: all nodes took their tick from the root leader, by their heartbeats. These are means of the hundred nodes over seconds 25-55 of ingest.
**The hosts withheld nearly three times as much CPU in the second run,** which also had others' changes, so only the counts can be compared.

| In a second, on one node | Before | After | I had predicted |
|---|---|---|---|
| Parts | 111 | 83 | 85 |
| Raft's calls | 44 | 29 | 20 |
| Messages | 620 | 542 | 510 |
| Writes to sockets | 709 | 644 | |
| Slices of the scheduler | 1,110 | 817 | |
| Syncs | 99 | **96** | 55 |
| The process's CPU, ms | 516 | 584 | |
| Taken by the host, ms | 128 | 340 | |
| Acknowledgments' median; p99 in each 10 s, ms | 76; 250-350 | 110; 450-700 | |

**The shared tick saved no syncs, and was taken out** (`experiments/ingest/shared-tick.patch`). The quarter of the nodes with the quietest hosts still made 115 at the median.
Probably calls reach a holder more than 4 ms apart whatever the clocks say, since loops are late and the tunnel takes milliseconds. A longer wait before the sync was not tried.
Waking a hundred machines at one instant may also have added to what their hosts withheld. The earlier runs' medians rise with that too: 76 ms at 128, and 97 at 240.

## Slow acknowledgments

In the readings of two runs at full size, slow commits had two causes.

- **Views.** In seconds 6-12, when the first seals fetched their teams' whole views, leaders sent 55-117 MB a second in place of 15-25. Slow commits rose from about 150 a second to 600-1,450. A view of the largest team is 3 MB, and was encoded on the loop that serves Raft.
- **Leaders on starved hosts.** In nearly every later second one or two leaders lost 0.3-0.9 of their two cores to their host. One group in sixteen is 6% of the requests, so one such leader sets the p99. **That is not mended.** A leader steps down only once its weight is cut.

**At the start** every team has one writer. That one noticed a surge after 400 ms, but gateways heard of the new width only with their next commit, which was queued behind the surge. Parts reached their steady number after 5 s.
Now a window that has brought a surge ends after 100 ms, a team's only writer asks at half the rate, and a writer with a backlog sends back the parts of gateways that have not heard (`write/inflow.rs`).
A test in the simulation shows requests being saved while the first writer commits nothing. On one busy machine the p99 of a start ranged from 0.3 to 13 s with either build. **At full size it was still 5-7 s.** Teams widened within the first second there, but about twenty nodes stayed full for 6 s while the mean node had 0.55 cores idle.
Probably several wide teams meet on those, since writers are chosen by hash until the root leader lists them. Each node also asked the ledger 70-100 times a second, for the keys and advice of teams that it had not met.

**A part still holds its lane while it waits for the CPU.** The parts behind it are of the same team, and would wait for the same share. A task that works through each lane's queue would have the same turns.

## One team at 400,000 spans a second

The ledger kept recent identities in a sorted map, whose pages are copied after each clone. They are now appended in order of saving, with hash tables that clones share (`ledger/recent/latest.rs`). They are stored as the same map, from format 7 on in order of saving.
`the_commits_of_400_000_spans_a_second` in `ledger/scale.rs` applies that load to the ledger alone, without Raft.

| | Release 0.4.0, by an earlier test of the same shape | Now, on a busy machine |
|---|---|---|
| Applying, ms a second | 2,537 | 285-327 |
| Identities | 8.6 million | 6.8 million, since these extents are sealed sooner |
| Snapshot | 436 MB | 395 MB, encoded in 0.7 CPU-s |

**The other ceilings stand.** Those identities need a share of about 750 MB, so voters of 16 GiB or more. Snapshots are as large. In format 6 they must now be sorted by key, which takes about 1 µs for each identity. I first left that out, and the test of released states caught it. The leader still takes 6,000 calls a second, and every search still calls every writer.
No cluster was run at that rate.

## Not kept, or not built

| | |
|---|---|
| The program's code in huge pages | 35.8 ms of user time a MB against 34.4 without, both with huge pages for the heap. Its 92 MB of code are not what is cold |
| Huge pages for the heap | 34.4 against 37.6, and 15.5 against 17.9. The second had 43% more system time. See [the earlier trial](ingest-stages.md) |
| Batching parts by destination | A gateway's 116 parts a second go to a hundred writers. A grid of relays would make 500 calls on the tick |
| Calls over UDP, without bare acknowledgments | It would halve the packets in these tunnels, and gain little on a real network. It needs its own congestion control and encryption |
| A profile-guided build | Not tried |

One wrong measure nearly misled this work. `fleet --real-links` gives each local node all of its cores, so eight cores make four loops. Those took 32.5 CPU-ms a MB where one loop took 25.3, mostly in waking each other, though the machine was also less busy then. Pass `--up-arg=--cores=2`.

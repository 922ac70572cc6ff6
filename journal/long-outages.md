# Writing through a long outage of the bucket

## The problem

With the bucket down, a team that sent 9 MB/s was refused after 110 s on nodes of 4 GiB, and one that sent 8 MB/s after 37 s on 1 GiB. The journals then had 442 and 142 MiB, and the
disks tens of GB free. SDKs give up after about 10 s, so the spans were lost.

The limit was 24 unsealed extents for each writer. It measured nothing that runs out, but hid these costs, which a larger number would have let grow:

| Cost | Now |
|---|---|
| A commit counted the team's extents, and each update of a view copied their map | Closed extents are in a map of their own, which views share (`ledger/view/extents.rs`) |
| Each tick, resend and job read the sequence number of every unsealed batch | Each extent's bounds are kept, and only those that may have a number are read |
| Each extent had a job that waited for the bucket, and all woke together | A node takes a few seals of a backlog. The rest wait in the ledger as closed extents |
| A seal rebuilt its tail at a search's priority | It has upkeep's, until a search wants the same tail |
| Nothing kept one team from filling the disks | Each has a share |
| A team at half its allowance of identities had its extent retired every 3 s | Not behind a backlog, where that frees nothing |
| A team at its allowance still wrote to the journals before the ledger refused it | The gateway's request for advice is refused |

## Sharing the disks

These were compared on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| An equal share | One busy team of 900 would get a 900th of the disks |
| A limit in the ledger, on the bytes that were sent | The journal keeps from a sixth to a half of those in the loads here, and a team uses only its holders' disks |
| Max-min shares, as for identities | Nothing is given back during an outage. The first team takes all, and the next one's half does not exist |
| **A dynamic threshold on each node: twice what is free** | It needs no messages, and never adds up to the whole disk. But a team that comes late gets less than one that came early |

A writer checks each part, which costs the ledger nothing. The other holders check an extent's first record, since their disks may be smaller than the writer's.

## Sharing the ledger

Identities keep their max-min allowance. Its shares also add up while nothing is sealed: fifty teams that fill theirs in turn would hold 4.5 budgets. So an allowance is now also no more than what is
left of two budgets, or else an equal share of one. Extents and their batches are a third kind of record with a room of its own (`ledger/room.rs`), since exact resends add batches without identities.
A log in which no leader has set that room replays by the old limit.

Identities are what binds on usual disks. Moving them to disk would lift that, but a commit must settle resends without I/O. Writers would have to check closed extents as they do segments.

## Measured

`experiments/outage/long.py BINARY PORT 30 5`, once, on three nodes of 2 GiB and two threads, with their data in memory files. The OpenTelemetry SDK for Python sent 9 MB/s in 450 spans for one team, and 50 small spans a second for ten others.
Searches asked for the newest 20 of the last 5 s. The busy team's writer was killed after 10 minutes, and started again after 15. The machine was shared, and got busier.

| Minute of the outage | before | 1 | 10 | 20 | 30 |
|---|---|---|---|---|---|
| The busy team's writes, median and p99 in ms | 7, 22 | 7, 21 | 7, 20 | 9, 28 | 18, 62 |
| Its searches | 5, 15 | 7, 21 | 8, 19 | 11, 30 | 16, 54 |

- No write got a 503 during the outage. The eleven that were sent to the dead node went to another. One search of a quiet team got a 503, in the first minute.
- 15.4 GiB were unsealed at the end, in about 2.5 GiB of each journal. No node had passed 592 MiB.
- The node that returned was ready within a minute.
- From minute 8 on, the forecast put the first refusal at minute 39, give or take ten seconds. The node that returned gave a quarter of the time left for its first minute, since its ledger was catching up.
- A node's CPU time rose from 8 to 16 s a minute, and the quiet teams slowed about as much as the busy one. The run does not tell how much of that is the machine's.
- All 1,002,425 acknowledged spans were found afterwards, each once and by a phrase at the end of its text. No answer was wrong.

**The backlog was sealed in 145 s, but not gently.** The busy team got about 1,500 refusals meanwhile, the SDK gave up on 83 tries, and its writes' p99 was 8 to 10 s. The quiet teams' was 0.5 to 1.5 s. Memory peaked at 1,258 MiB.
The machine then had nearly five times as much work as cores, and each node got 0.7 of a core. But the design had a part: two rebuilt tails, an open one and a retired one don't fit in the tails' share, so writes wait.
A backlog now gets a third of that share. The build also lacked the [scheduler](scheduler.md), and the leader's turns among teams.

It was repeated twice with these three, both times on an overloaded machine. **Neither run shows a gentle seal.**

| Build | Backlog | Sealed in | Refusals meanwhile | Tries that the SDK gave up | Peak memory |
|---|---|---|---|---|---|
| `6c6ebde` | 13.8 GiB | 62 s, on 8 idle cores | 328 | 21 | 1,440 MiB |
| Writes no longer count the tails that seals are using (an optimised debug build) | 14.9 GiB | 170 s | 673 | 17 | 1,357 MiB |

The sender had fallen behind, and caught up at about twice its rate during the seals. Slow writes spent nearly all their time, up to 1.9 s, waiting for their lane or for room.
The second run also refused 7,185 writes during the outage itself. None fell in the machine's calm minutes, but the cause is not shown. All its 1,016,580 acknowledged spans were found.
The first run's audit did not start, because the script waited too briefly.

### With the reasons recorded

The script now prints the reason of every refusal, also of those that the SDK retries in silence. It ran once on a release build of `4701e789`, without LTO. The machine of 32 cores was shared again, and its load went from 1 to 43.

| Minute of the outage | before | 10 | 20 | 30 | the worst 20 s of the seals |
|---|---|---|---|---|---|
| The machine's load | 3 | 4 | 19 | 28 | 38 |
| The busy team's writes, median and p99 in ms | 30, 66 | 40, 70 | 44, 94 | 102, 1,090 | 871, 3,580 |
| Its searches | 11, 28 | 10, 41 | 16, 58 | 62, 869 | 490, 2,356 |

- **No write was refused,** during the outage or the seals. Eleven tries went to the dead node. All 962,260 acknowledged spans were found, and no answer was wrong.
- Eleven searches of quiet teams got a 503 in the first minute, because they needed the bucket. The kill cut two more.
- 15.4 GiB were sealed in 84 s, and memory peaked at 1,282 MiB. For 40 s of that the sender got through only about half its rate.
- Writes are slower than in the first run even before the outage. They now wait for [the tick](write-tick.md).

The refusals of the run before did not come back, so their cause is still unknown, and nothing was changed for them. No run has shown what the seals cost searches on an idle machine.

## Left

- A count, or a search for something rare, rebuilds every old tail in its range of time, and so does the next.
- An outage's extents keep the holders that they had. If one is lost for good, nothing makes another copy until the bucket is back.

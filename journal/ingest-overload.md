# Ingest overload must drain

## The problem

On 100 machines a 20 s flood tipped ingest over, and it stayed over for 190 s after the flood had ended
([scaling.md](scaling.md), section 7). An overloaded cluster saved less than a healthy one, so its backlog kept it overloaded.

`experiments/ingest/overload.sh` shows the same on one machine: six nodes with five replicas share three cores, and 1,800
agents of 60 teams send zstd. The store adds 30-100 ms and fails 0.5% of requests. Each row below is one run on a machine
with other work, so differences under a tenth mean nothing. Every run accounted for every acknowledged span.

One zone of three is frozen from 40 s to 65 s, with 140 MB/s offered:

| MB/s saved, in the 10 s from | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | refusals | p99 at the end |
|---|---|---|---|---|---|---|---|---|---|---|
| before (57b8269) | 140 | 74 | 107 | 105 | 150 | 128 | 132 | 123 | 33,294 | 48 s, and rising |
| after | 140 | 103 | 139 | 178 | 141 | 141 | 139 | 141 | 350 | 54 ms |

With 270 MB/s offered throughout, the old code sank from 169 to 133 MB/s and refused 102,000 uploads. The new code stayed
between 201 and 230 after the first 10 s, and refused 22,000.

That comparison is not of the cures alone. The index and the write path ([acknowledgments.md](acknowledgments.md)) both became
cheaper in between, so 140 MB/s took 73-83% of the cores before and 51-62% after.

## The cures

**An upload that finds the door full is kept** (`write/uploads.rs`). Its bytes have crossed the network by the time the door
sees it, and a refusal only brings them again a second later. So it waits outside for up to 2.5 s, holding a connection and no
permit, which leaves time to save it within the 5 s. The number kept is bounded by the ingest memory. HTTP/2 is still refused at
once: it can stop an upload, and a stream that waited would take its connection's window from the others.

**The door is charged for waits at the writers** (`write/gateway.rs`). A part's reply says how long it waited for its lane and
for the CPU. The gateway passes on at most twice what its parts usually wait, because a door that narrowed for one sick writer
would turn away the requests of all the others.

**A full cluster tries no second writer.** A refused part spills to the next writer only while the usual wait is under 100 ms.
That writer has none of the traces' earlier text, and would index and replicate all of it again.

**Merges stand aside,** which [one rising priority](upkeep-priority.md) has since replaced. A merge stops at its next write while ingest is strained. It may be kept waiting
for 120 s, and earns that back at a third of the rate, so in a lasting overload merges run three quarters of the time and the debt
stays bounded. Seals don't wait for writes, since only they free tails. Passed over: a smaller fair share for all upkeep, which would slow the
seals too.

## What each cure is worth

One build had a switch for each. With the zone frozen at 170 MB/s, near all that these nodes sustain:

| MB/s saved, in the 10 s from | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 503s | p99 at the end |
|---|---|---|---|---|---|---|---|---|---|
| all on | 107 | 151 | 188 | 210 | 191 | 172 | 170 | 6,182 | 39 ms |
| no kept uploads, no charge to the door, no deferral | 108 | 141 | 173 | 185 | 177 | 162 | 189 | 32,309 | 42 s, and rising |

With 270 MB/s offered throughout:

| | mean MB/s from 50 s to 110 s | 503s | merges stood aside |
|---|---|---|---|
| all on | 224 | 24,439 | 463 s |
| no kept uploads | 215 | 54,410 | 410 s |
| no charge to the door | 188 | 18,316 | 126 s |

So the charge to the door matters most here, largely because a crowded door is what holds the merges. Keeping uploads halves the
requests that are sent in vain, but gains no throughput that these runs can show, and the run without it had the lower p99 (40 s against
59). On loopback a wasted upload is nearly free. It stays because on the real machines it was not; that gain is unmeasured.

## Two wrong signals for "strained"

1. *The median wait of a writer's parts.* In an overload the fair queues leave all the waiting to the largest teams. The median
   part hardly waited, and merges ran on.
2. *The wait of the slowest quarter.* That works for the first seconds. Then the door, which now sees the writers' queues, narrows
   to 13-30 places and so empties them: one cure hid the signal of another. At 270 MB/s merges stood aside for 2-8% of the time,
   upkeep took more of the pool than ingest, and the rate fell from 210 to 160 MB/s once merges were due.

Now a crowded door counts too. In the same run merges stood aside for 286 of the nodes' 660 s, and the rate stayed above 200.
Its test found a last gap: a door was crowded for a second after each arrival, so not while a lone request waited there for longer.

## What is left

- Deferring borrows capacity and makes none. The run above ended with 22 merges due, against 2. With their merges running, these six
  nodes saved only 160-190 MB/s.
- The largest team takes nearly all the delay of an overload, since the door is fair by team. Its p99 passes a minute while the
  median request waits half a second.
- A flood of 2,000 counts a second at 130 MB/s took the p99 to 14 s. It was back at 86 ms in the first whole 10 s after the flood.

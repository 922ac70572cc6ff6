# One slow endpoint, and a store that is not the limit

## The problem

At [full size](full-size.md) the store's door refused 70-140 pages in each burst, though the store limited nothing. Beside one slow endpoint of twelve the top 20s' p99 was 6-8 s.
On 0.4.0 such an endpoint also had nodes declare themselves sick 611 times, and 3,400 jobs fail. **These causes are from reading the code, and the cures are measured in simulation.**

| Cause | Cure |
|---|---|
| One window served all endpoints. Six reads whose packets had queued opened it, as wide as the reads in flight just then, which could be two | A window for each endpoint. The door goes by the backlog that more than half of them have |
| One stall of the node or its tunnel delays the packets of all reads in flight, so it was always enough | A queue must stand for three rounds, each of reads sent after the last, and the node must have 16 in flight there |
| While any window was open, the node sent no second copy of any read, and hedged no call | Reads go by their own endpoint's window, and calls by most |
| One endpoint in twelve is over 5% of the reads, so it set the delay of all hedges | An endpoint that *lags* is left out of all shared figures |
| Scans' reads of a slow endpoint stay longest, so they came to fill the window and that endpoint's queue | They get 512 KiB of their own |
| A seal first tried a write to every endpoint, and a twelfth of its objects went to the slow one | Endpoints that lag are not awaited, and a job skips the ids that lead there |
| A node's own try of the bucket ended after 1.5 s, and one lucky witness made it sick | With several endpoints, an answer counts for 12 s. Errors, or silence at over a quarter of them, still count at once |

An endpoint lags if the median of its last five requests is over twice the median endpoint's, plus 100 ms (`engine/src/store/lag.rs`). The five are sent 100 ms apart or more.
Comparing endpoints with each other leaves the node's own delay out without measuring it.

## The node's own delay

With one endpoint there is nothing to compare. Two local nodes on cores that compilers also used refused 160 searches at this door, and limited their reads for much of a burst.
So what the event loop's timer has lost in the last half second is now allowed twice in a read's time, and once in its packets'. `store_limits_total` says which proof opened a window.

In simulation a store was 240 ms slower for 0.7 s, and the node then lost its cores for 150 ms in each 400. Of 1,000 searches 362 were refused before, and **134 still are.** Real nodes have not shown the gain.

- **A wrong guess:** that stalls open the window. A probe takes those for a pause. It is a slow spell of the store that passes for a queue, if it ends during the probe, and the stalls then keep the window small.
- **Doubling such a window in each round until reads are late again** gained nothing: 147 were refused. The backlog of the probe itself is the likely cause, and was not traced.

## Options that were not built

| | Why not |
|---|---|
| A whole throttle for each endpoint, and a vote among their doors | Each door would space searches by one endpoint's rate, and learn who floods twelve times as slowly |
| A window of bytes for each endpoint | Its least is one read of up to 1 MB, so twelve would queue for 150 ms on a node's own full link |
| No door for pages at all | A burst on a store that does limit reads then never ends ([throttling](throttling.md)) |

## Measured

On simulated time (`engine/tests/engine/endpoints.rs` and `scans.rs`). The first column is the same build with that rule switched off.

| | without | with |
|---|---|---|
| Pages refused, of 500, while one endpoint of twelve queues | 297 | 0 |
| A scan's reads sent to an endpoint that takes 1 s, while it makes 500 of another | 500 | under 60 |
| A lone scan's widest window on a link of 40 MB/s, which 2.6 MB fill | 41 MB | 15 MB |

**So the scans' window did overshoot,** by about what the machines showed (25-37 MB). It tripled each round, and a queue shows a round late. Now it grows only while it is under twice the bytes that land in a read's usual time.
Scans still get 87-100% of the links in [the earlier table](pages-before-scans.md#the-link).

Bursts on one endpoint that limits reads take as long as before: 0.96-1.33 times their need at 100x56, and 1.12-1.34 on a full link at 30x56.

## Second copies

In the last burst at full size only half of the pages' reads had a second copy, against nine in ten on an idle cluster. No figure said why, so `uncopied_reads_total` now does. Two rules were changed by reasoning alone:

- Copies stopped once the median read took 1.3 times its least, which is 12-18 ms more. Scans keep such a queue on purpose. A page of 70 reads without copies meets a failure three times in ten, which costs it a round. The factor is now 1.6.
- They stopped, with all hedges of calls, while pages' steps waited 10 ms. Ingest and the host alone caused that. It is now 25 ms.

Connections without TLS are now opened ahead too, if a handshake takes over 0.5 ms. They expire between bursts, and a local burst of 72,000 reads opened 3,000.

In [the next run at full size](fewer-nodes.md#the-next-run-at-full-size) the store's door refused nothing, though one store's median round trip was 35-96 ms in the bursts. No endpoint was made slow on purpose.

## On real processes

Four nodes and twelve stores ran on one busy machine, with bursts of 90. One store got a round trip of 2 s, which the store itself played, so packets were not delayed. Each column is one run, and all 720 answers were right.
A page counts as waiting if it was sent twice or spent over 1 s in the store.

| | Before the changes below | With them |
|---|---|---|
| Without the fault: median and slowest page, ms | 275, 553 | 336, 756 |
| Slow from 8 s before the burst: pages that did not wait, of 81 | 52 | 56 |
| Their median and slowest, ms | 271, 798 | 301, 724 |
| The slowest of the others, s | 10.5 | 8.7 |
| Tries that were refused or ran out of time | 50 | 9 |
| Slow from the burst's start: pages that did not wait; their slowest | 37; 485 | 38; 500 |
| Ingest, of its rate; its worst p99, ms | 100%; 300 | 100%; 300 |
| Nodes that were sick or lost weight; failed jobs | 0; 0 | 0; 0 |

So only what needs the endpoint waits, but **that is a third to a half of all pages,** since a page reads several objects. After 4 s it was sent no new object for the other 18, while the others took about 3.5 MB/s, and it got its share again within 4 s of its return.

## Why 141 ms cost 1.7 s

At full size one store's median round trip was 141 ms in one burst, and 430 at its worst. The slowest pages spent 336 ms in each round, and some over a second in one. The first two causes are inferred, since no counter names the endpoint.

| Cause | Evidence | Cure |
|---|---|---|
| A round's reads are of one object, so of one endpoint. Each had 21 connections ready, and a wide round takes 60 or more. The rest paid a handshake first | 336 ms is two round trips and the store's delay. Nodes did not count connections then | Each has three times its share, and keeps them for 45 s unless it is Amazon's |
| A probe or a window held a round's reads back, for several round trips | 18 were opened in that burst, and none in most | While most endpoints are not limited, a slow one may have 64 reads in flight, unless it refuses them |
| After 1 s the client asks again, and that answer counts its own time only | 32 pages were sent twice | |

On [one engine](like-s3.md#method) with twelve endpoints at 141 ms, over TLS, three rounds take about 650 ms. The median page took 1,189-1,201 ms before, 1,166 with the bound on handshakes alone, and **714-780 with the ready connections.**
In simulation, the slowest page of three rounds of 1.2 s took 5.1 s without the 64 reads, and under 3.7 with them. Neither cure has run at full size.

## A slow spell

A spell that ended during a probe passed for a queue. But a queue that builds up goes on giving answers, while a store that turns slower by a step gives none for that long.
So after 40 ms of silence a probe waits until reads take 150 ms longer than the first that came, or 1 s.

| In simulation | Before | Now |
|---|---|---|
| Searches refused of 1,000, after 150 ms more for 0.3 s | 74 | 0 |
| After four other spells, up to 700 ms more and 2 s long | not run | 0 |
| A queue inside the store, over what its reads need, at a half, a quarter and a ninth: 3x4 | 1.12-1.19; 1.23-1.42; 1.29-1.35 | 1.16; 1.45; 1.42 |
| 30x56 | 1.11-1.17; 1.16-1.20; 1.31-1.32 | 1.14; **1.40**; 1.45 |
| 30x16, which no test runs | 1.21-1.27; 1.48-1.55 | 1.39; **1.76** |

The earlier figures for queues are from [the limiter's entry](store-limiter.md#the-last-changes). A real queue is thus found later, where a node's reads come in clumps. A full link is still told by its packets, so that is only for a queue inside the store, which is rarer than a spell.
Waiting for growth whether or not answers had stopped took 3x4 to 1.72, and was not kept. A spell that builds up slowly still passes for a queue.

## What it costs

- A link that is really full is found two rounds of reads later. That was not run on real sockets.
- If half of the endpoints or fewer are the limit, no search is refused, and those that need them may run out of time.
- An endpoint that is always far away gets no new objects, and gives each node's scans 512 KiB a round trip.
- A node that one endpoint alone leaves unanswered stands aside after 13 s, and not 2.
- A tunnel that delays packets for half a second on end is still taken for a full link, if 16 reads are in flight to one endpoint. The event loop's timer does not see a tunnel's wait.

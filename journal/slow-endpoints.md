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

## What it costs

- A link that is really full is found two rounds of reads later. That was not run on real sockets.
- If half of the endpoints or fewer are the limit, no search is refused, and those that need them may run out of time.
- An endpoint that is always far away gets no new objects, and gives each node's scans 512 KiB a round trip.
- A node that one endpoint alone leaves unanswered stands aside after 13 s, and not 2.
- A tunnel that delays packets for half a second on end is still taken for a full link, if 16 reads are in flight to one endpoint. The event loop's timer does not see a tunnel's wait.

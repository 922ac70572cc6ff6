# One limiter for the store

It is `engine/src/store/throttle/`. *Today* means 0.2.0. The results up to [the last changes](#the-last-changes) are the first prototype's, `experiments/limiter/proof.patch`.

## The problem

Three controllers limit a node's reads: a window for a store that refuses, a second for answers that come late, and a price for new searches. They have 745 lines and 39 constants.
The second guesses from latency alone whether reads queue, and a wrong guess shuts the door. That is [bug 168](bugs/bug-168-slow-store-taken-for-a-full-link.md).
Three earlier attempts changed the guess, and each broke another case.

## What tells a full link from a slow store

Latency can't, and neither can one node's own experiment. With thirty nodes on a link, one that halves its window gets half the bytes at the same latency, just as from a slow store. Two things can.

**The connection's own round trip.** The store's kernel acknowledges a request at once, however slow the store is, and that acknowledgment waits in the link's queue.
`sockets.py` measured this once, on the fault tests' link of 25 MB/s and 500 packets. Times are the 10th, 50th and 90th percentiles in ms.

| | Reads in flight | First byte | Body | `tcpi_rtt` | Reads that saw a loss |
|---|---|---|---|---|---|
| Idle | 8 of 64 kB | 39, 67, 96 | 2, 3, 3 | 0, 2, 8 | 0% |
| Slow store | 100 of 64 kB | 839, 868, 897 | 2, 3, 3 | 0, 0, 1 | 0% |
| Scattering store | 60 of 64 kB | 119, 427, 715 | 2, 3, 5 | 0, 0, 1 | 0% |
| Full link | 60 of 64 kB | 65, 99, 134 | 5, 39, 52 | 2, 30, 44 | 0% |
| Full link | 400 of 64 kB | 226, 449, 1,001 | 79, 314, 433 | 13, 81, 158 | 53% |
| Full link | 800 of 16 kB | 150, 220, 654 | 0, 0, 192 | 9, 60, 107 | 3% |

The body's time and the count of losses miss the last row, and small reads are what searches make. The round trip tells every row. It can't see a queue inside the store or behind a proxy, nor the simulated link.

**An experiment that all nodes make together.** Nodes that share a queue meet it at the same moment, so they need no messages to stop together. The queue then gets shorter by a second in each second,
while a slow store stays as slow. BBR finds a path's round trip this way.

Two other known designs were not built, and are described from memory. The gradient in Netflix's concurrency limits compares latency with its past, which is the guess that fails here.
The AWS SDK's adaptive retries limit a rate on refusals, and [throttling.md](throttling.md) says why a window is better.

## The choice

- **One window**, which exists only on proof: the store refuses, round trips queue for over 50 ms, or a probe has made reads quicker. Refused, queued and late reads all take from it, and answers add to it.
- **A probe** begins when 16 reads are overdue that no later one has passed. It sends one read in 100 ms. Eight quick answers are proof. Times that stay flat, or reads that pass each other, become the usual time.
  It refuses no search.
- **The door** has no price. It is open while the wait in the reads' queue is under two usual round trips, and has averaged under one for 2 s.

That is 679 lines and 22 constants, and 22 lines for the socket. So the gain is in behaviour and constants, and hardly in lines. The three exemptions at the door are unchanged, and the scheduler should take them over.

## Results

Bursts are given as their time over what their reads need. The tests allow 1.3, and 1.5 for a link or a store that counts by the second. A dash means that the burst did not end in twice that time.
Simulated figures are of one draw unless they say otherwise.

| Simulated; nodes by reads a round | Today | Chosen |
|---|---|---|
| The two expected failures of 168 | fail | pass |
| The five tests of slow stores and four others, over six other draws | 9 runs of 54 fail | none |
| Refusing stores, 3x4 | 0.95-1.08; by the second 1.06-1.26 | 0.92-1.18; 1.24-1.28 |
| 30x16 | 1.00-1.13; 1.12-1.22 | 1.00-1.15; 1.10-1.13 |
| 100x56 | 0.96-1.26; 1.27-1.41 | 1.00-1.18; 1.25-1.30 |
| A link of a half, a quarter and a ninth, 3x4 | 1.13, 1.15, 1.21 | **1.36, 1.43, 1.33** |
| 30x16, which no test runs | 1.22, 1.37, - | 1.19, **1.55**, 1.37 |
| 30x56 | 1.19, 1.16, 1.35 | 1.11, 1.15, 1.32 |
| A queue whose reads pass each other, with no socket, 3x4 | 1.24, 1.20, 1.24 | **-, -, -** |
| The same, 30x56 | 1.31, -, - | not run |

The simulated link never drops packets, which misled an earlier attempt. So three engines also ran on real sockets, against the test store behind the fault tests' kind of link. The machine was busy, and each figure is one run.

| Link | Today | Chosen | The socket alone | The probe alone |
|---|---|---|---|---|
| 70 Mbit/s, 500 packets | 1.13, 1.18, 1.23, 1.24 | 1.16, 1.18, 1.24 | 1.08, 1.10 | 524 and 540 of 600 searches failed |
| 140 Mbit/s | 1.21, 1.22 | 1.17 | 1.09, 1.11 | |
| 70 Mbit/s, 100 packets | 1.84, 2.28 | 1.13 | 1.15 | |

The last two columns had the old door. On real sockets with no limit, stores of 10-30, 20-60, 30-100 and 830-900 ms opened no window.
Today's code refused nothing on real sockets either, even at 30-730 ms, so bug 168 was shown and cured only in simulation.

**The socket alone** is the best on a real link, and would delete the probe, about 150 lines. But it can't see a queue inside the store, which is what the tests of a full link simulate. It was not run on them.

### The door

Each ran with the same window, on a store that refuses slowly and takes a ninth.

| The door judges by | 3x4 | 30x16 | 100x56 |
|---|---|---|---|
| A price in reads, as today | 1.05 | 1.08 | 1.29 |
| The queue now | 1.02 | - | - |
| A price that is a function of the average queue, with two settings | 1.03 | 1.17, 1.74 | -, - |
| The queue's average over 1 s, under one round | 1.08 | 1.10 | 1.36 |
| The same, under half a round | | 1.10 | 1.08 |
| Its average over 2 s, under one round | | 1.05 | 1.10 |

A round takes longer on a full link, and there the last row took 1.51-1.61 at 30x16 and a ninth. With the wait counted in usual round trips it takes 1.35-1.37, over three draws. That and the quicker growth below took the link at 3x4 from 1.13-1.30 to 1.33-1.43.

## What failed

| Attempt | Result |
|---|---|
| Probe whenever a quarter of the reads are overdue | A store of 0-1,400 ms leaves a search no time for the pause: up to 17 failed in a case |
| Drain, and call the store slow if the next reads are overdue (`drain-first.patch`) | The first nodes to drain still meet the others' reads. They lift their windows, and 30x16 at a ninth never ends. Hence the test for flat times |
| Measure scatter by how much longer a passed read took | A draining queue lands all its reads together, and seemed to scatter: 1.81 at 3x4. It is now how long a read stays out once it is passed |
| Take the longest read for the usual time, and only a usual answer for a cure | Two nodes of thirty took the others' short queue for a slow store, and brought all down |
| Also probe when reads that were passed take over 1.5 s | It paused a very slow store for 5 s, found false cures there, and finished a reordering queue late or not at all |
| `tcpi_rtt` as it is | 1.14 to 2.69 on real links. It is an average, which stays high for several requests. The last sample, from its values before and after a request, gave 1.07-1.19 |
| Grow by three rounds of backlog at most on a link too | 1.70-2.00 at 30x16, where eight gave 1.51-1.61, and one draw of three at 30x56 did not end |

**Wrong guesses.** That the body's time would be the physical signal. That a node could finish its probe alone. That the door needs a controller on a hundred nodes: an average over 2 s does better than the price.

## The last changes

The prototype collapsed on a queue that keeps no order, and had never met a store that stands still. Figures are for 3x4 at a half, a quarter and a ninth, over five draws, each with the rows above it that were kept.

| Change | A queue without order | Else |
|---|---|---|
| Also probe when an eighth of the reads are overdue, unless those sent beside few others were late too | 1 of 15 ended | A node that joins late sees others' queue in its lone reads, and goes on feeding it |
| Lone reads excuse only 1.5 times their own time | 3 of 15 ended | A probe never ended: lucky answers each added three reads for good, and kept the queue alive |
| **A late answer takes back what timely ones have added** | 2.0-2.3; 1.7-1.8; 1.4-1.6 | Stores that only scatter were probed again and again: up to 168 searches failed in a case |
| **Such a verdict raises the usual time** | 2.3-2.6; 1.7-3.2; 1.8-3.9 | 1 search failed in six draws. But a window then settled on the raised time |
| **A cure lowers it again** | 2.1-2.6; 1.7-2.0; 1.6-1.8 | |
| A store has only paused if the newest reads took less than the oldest | | Thirty nodes collapsed: a queue that other nodes are draining looks the same |
| **It has only paused if all reads land within 100 ms** | | After a pause of 0.12 to 1 s no search is refused, and all are normal 0.3 s later |
| **The door counts waits in the usual time plus 50 ms** | 2.2-2.5; 1.7-2.0; 1.6-1.9 | An ordered link at a quarter went from 1.28-1.51 to 1.23-1.42 |
| Believe the socket only if the answer was late too | | A real link of 100 packets went from 1.05-1.07 to 1.96-2.35. It drops packets before answers are late |

The last row was meant for a distant store, whose kernel may put off an acknowledgment for one round trip (Linux's `tcp_send_delayed_ack`). That much is now taken off the socket's figure.
Reads must also seem overdue at two looks 50 ms apart, since all do after the node itself was held up.

| In the end | 0.2.0 | Now |
|---|---|---|
| An ordered link, 3x4 | 1.13, 1.15, 1.21 | 1.12-1.19; 1.23-1.42; 1.29-1.35 |
| 30x16, three draws | 1.22, 1.37, - | 1.21-1.27; 1.48-1.55; 1.37-1.53 |
| 30x56 | 1.19, 1.16, 1.35 | 1.11-1.17; 1.16-1.20; 1.31-1.32 |
| A queue without order, 3x4 | 1.24, 1.20, 1.24 | 2.2-2.5; 1.7-2.0; 1.6-1.9 |
| Refusing stores, 100x56 | 0.96-1.26; by the second 1.27-1.41 | 0.98-1.25; 1.27-1.35 |
| Real sockets at 70 Mbit/s, 500 packets | 1.13-1.24 | 1.12, 1.22 |
| 100 packets | 1.84, 2.28 | 1.05, 1.07 |
| Tests that fail, over six draws | 9 of 54, and those of bug 168 | 1 of 90, by one search |
| Lines; constants | 745; 39 | about 800; 24 |

### A store that recovers, but stays slower

A check of deadlines showed this by chance. After a spell of refusals the store answered everything in 150-200 ms, and 285 of 293 searches still got a 429: every answer was late by the old usual time, and cut the window.

| Option | Result |
|---|---|
| Raise the usual time while the window is at its least | No cure, since it settles just above that. A queue without order took up to 2.8 |
| Raise it after 5 s of late answers, or 20 s after the last proof | A real queue comes to seem usual, and thirty nodes collapse or take 2.0 |
| Grow faster after many answers without a refusal | Recovery in 7 s for 13, but a store that counts by the second took 1.55 at 100x56 |
| End a window 20 s after its last proof | Finding the queue again costs 8 s: 1.6-1.7 at a ninth, and one draw of three at 30x16 did not end |
| **Late answers don't cut a window that refusals opened, and any window ends 60 s after its last proof** | Kept. In that check 107 of 145 searches were refused in the next 10 s, and 124 of 160 by 0.2.0 |

## What it costs

- A queue inside the store is found later than by a guess, and much later if it keeps no order. That was not run on thirty nodes.
- A store that turns slow in order, with 16 reads in flight, gets almost no reads for one probe: 1.5-1.8 s at 830-900 ms. Searches are slower for that time, where they could be refused before.
- Such a queue has to be found again each minute. No test overloads a store for that long.
- A window grows by only a sixteenth in each round trip, so one at its least takes 10 to 20 s to recover on a slow store.
- Each read makes two more system calls, whose CPU was not measured.
- A window ends only after 5 s in which it held nothing back, and second copies stay off until then.

TLS, a distant store and real S3 were not tried. `tcp_info` is Linux's, and was compiled only with glibc.

# Hedging reads

## The problem

A round of reads ends with its slowest. The test store fails 0.5% of requests, and an eighth of those failures are stalls
of 3 s. An error can be retried at once, but a stall says nothing: one round of 100 reads in sixteen meets one.

## Options

1. **A timeout, then a retry**, as Quickwit offers. The timeout has to be long, since it throws away a request that may be
   about to finish.
2. **A second copy after a fixed delay**, as Tempo and Loki offer. The right delay depends on the store, so it is a knob.
3. **A second copy after the latency that nearly all recent reads beat**, with both left running. Chosen.

The delay is 1.08 times the 95th percentile of the last 256 small reads, plus the time to move the bytes at 25 MB/s. On a
store that answers in 30-100 ms that is just past 100 ms, so healthy reads are not hedged. On one with a long tail about
one read in twenty is. When the whole store slows down, hedging would double its load just when that hurts most, so
twenty reads earn one hedge, and at most 200 are saved. A test slows every read to 800 ms, and counts under 16% more
requests. A read that has had no reply for a second is sent again whatever the allowance.

## Measured

`experiments/engine`, binary `reads`, against the test store (30-100 ms, 0.5% failures), on a shared machine. Option 1
is the same build with the allowance at zero, which leaves the one-second rule.

| reads in a round | | p50 | p99 | slowest | rounds |
|---|---|---|---|---|---|
| 10 | after 1 s | 98 ms | 170 ms | 1,197 ms | 6,000 |
| 10 | hedged | 98 ms | 166 ms | 225 ms | 6,000 |
| 100 | after 1 s | 102 ms | 1,170 ms | 1,190 ms | 600 |
| 100 | hedged | 102 ms | 203 ms | 221 ms | 600 |

Hedging added under 1% to the requests. At a width of 10 it does nothing for one round's p99, but a search has four rounds,
and a count has hundreds of reads in each.

What is left, about 200 ms, is one failure and its retry, each of up to 100 ms. Only sending every read twice removes
that (see below). The first two failures in a row are retried with no pause, since the store's failures are
independent; later ones back off from 25 ms to 800 ms.

Writes are not hedged. Nobody waits on them but sealing, and a second copy of a 5 MiB part is not cheap.

## Two copies of a page's reads

Three rounds of up to 100 ms each, with a retry in one search of ten, have a p99 of 346-382 ms by arithmetic. The faster of two copies has 269-284. On an
idle team of 60 GB, with everything else equal, a prototype measured:

| | p50 | p99 | requests |
|---|---|---|---|
| hedges only | 182 | 385 | 18 |
| two copies once a search is 90 ms old | 172 | 331-345 | 24 |
| always two copies | 151 | 312-327 | 36 |

Only the last can meet 300 ms, so it was built. It applies to reads of up to 256 KB for a page of up to 64 hits, and never to counts. The slower copy is left to
land, since dropping it would close its connection. Copies take only free slots, and stop while the team waits for the CPU, while the store pushes back or is slower than usual, and once
half of the saved hedges are spent. A core earns 1,000 a second and saves ten seconds of them, so a burst has its copies and a steady flood does not double its reads.
Hedges of calls between nodes are paid from the same allowance as those of reads, in place of a semaphore of their own.

## Copies against a slow store

On thirty machines, with `8dfad0a`, test stores ran out of their 20,000 open files in two runs. Two things fed that. The losing copy had 200 ms to land, so against a slow
store nearly every read closed a connection and opened another. And copies were to stop once hedges were being used up, but the hedging delay follows the store's p95, so a store
that is slow for everyone uses none up.

Now a loser lands, within its own timeout, and keeps its slots meanwhile. Copies stop while the median read takes 1.3 times its usual time. The two were measured only together, once each:

| one team at 200 MB/s on thirty nodes | `8dfad0a` | with both |
|---|---|---|
| top-20 p99 of the bursts at 15 GB, ms | 677, 336, 425 | 355, 340, 329 |
| at 55 GB | 1,490, 717, 736, 1,619, 933 | 564, 441, 812, 901, 645 |

I had guessed that this also caused the collapse with 900 teams. It did not: that came back with both changes in ([restraint.md](restraint.md#a-steady-team-taken-for-a-flood)).
One slow partition among twelve does not move the median, so it still gets copies.

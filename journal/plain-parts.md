# Parts go uncompressed

This was [reversed](traffic-of-writes.md): parts are compressed again between zones. [Within one](ingest-7.md#where-the-cpu-differed) they go as below.

## The problem

A collector's request mixes traces, so a gateway inflates it and splits it among the team's writers. Each part was compressed again, and inflated again. That was a tenth of all that such a team cost.

## Lighter levels

The plan was zstd's level -5. These are two passes over 170 MB of generated requests of about a part's size, with kept contexts, on one core of a busy machine.

| level | CPU-ms a MB, compressing and inflating | KB a MB | CPU-ms for each MB that it saves |
|---|---|---|---|
| 1 | 4.5-5.1 | 304 | 6.5-7.3 |
| -1 | 4.5-5.1 | 390 | 7.3-8.3 |
| -5 | 3.7-4.1 | 448 | 6.7-7.5 |
| -20 | 2.2-2.9 | 629 | 6.0-7.7 |
| -100 | 0.9-1.4 | 901 | 9.0-14 |

I had expected the fastest levels to find a conversation's long repeats for next to nothing. But most of those are between requests, not within a part. No level is a better bargain than the first,
so the only question is whether sending a MB costs more than 6.5 CPU-ms. With TLS on loopback it takes under 2, and on tunnelled links it was estimated at up to 5.

## The options

| | |
|---|---|
| Send the client's bytes to every writer, which takes its own spans | Not built. By arithmetic it saves a quarter of the CPU, and sends 2.5 times the bytes |
| Ask the writer which text it lacks, and send only that | Not built. It sends the least, but doubles the parts' messages |
| Never compress | A node that takes 100 MB/s would fill a gigabit |
| Compress once a socket is full | Not built. Raft would wait behind a full link before each reaction, and a receiver that is short of CPU looks the same |
| **Compress only beyond 16 MiB/s for each core** | Chosen (`write/wire.rs`). That is over twice what a node forwards at the target's rate |

## What it gains and costs

One team of collectors takes 3.1, 3.7 and 3.4 CPU-ms a MB less ([the runs](write-tick.md#what-each-step-gained)). Its nodes send each other 1,237 KB for each MB in place of 702.
Where traffic between zones is charged for, those bytes can cost more money than the CPU saves. Requests that are passed on whole still travel as their clients compressed them.

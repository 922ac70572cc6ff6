# A store like S3

## The problem

Every published burst ran against plain HTTP with delays of 30-100 ms and no limit. Behind a TLS front with one thread, a first burst took 1.9-3.5 s. And a store that took the first reads but not their second copies had searches refused.

## The second setting

`--like-s3` is one option of the harness, the rig and the job. Nothing here ran on Amazon S3.

| | The test store | Source |
|---|---|---|
| Reads a second | 5,500 for each bucket | AWS's guide: "at least" that, for each partitioned prefix. Splitting takes 30-60 minutes, so a burst gets none |
| A read's median | 30 ms | The guide says "tens of milliseconds", and AWS's transfer manager for Rust reckons with 30 |
| Its p99 | 200 ms, log-normal | **Our choice.** The guide also says 100-200 ms, and one outside fit has a p99 of 114 |
| Bytes | 90 MB/s down, 45 up | The guide has the first, and the transfer manager both |
| A write | 60 ms; 400 at the p99 | The median is an outside fit's, and the tail is that of reads |
| Closing | After a 5xx; 100 requests; 20 s idle | Users' reports (tiflash 10538, aws-sdk-go 2825, vector 9703). AWS documents none of these numbers |
| TLS | 1.3, P-256, no resumption, a round trip of 1 ms | Our choice. `rcgen`'s default is P-384, whose checks alone took about 3% of the nodes' CPU |

It lacks a limit on writes, several addresses under one name, and partitions that split.

## Method

The machine had a load of 70-120, and whole clusters' times varied tenfold between runs. So most figures are of one engine on real sockets, with first call on its cores: `experiments/connections/switches.patch`.
A burst there is 24 pages in 3 s, each three rounds of 30 reads of 32 KiB from one object. That is three times a node's share at full size. Each figure is one run's slowest page, in ms. The first row of each table is the same build with the changes switched off.

## The first burst after a quiet time

A node kept connections ready only for ten minutes after a read, and each read or copy that found none opened its own.

| | Cheap handshakes: first burst | Later | RSA-4096 on one core: first | Later | Connections that it opened |
|---|---|---|---|---|---|
| As before | 400, 419, 432, 360 | 312-411 | **1,480, 3,061, 1,973** | 320-633 | 463-696 |
| 32 handshakes at once, each counted for 25 ms at most | 484, 461 | 300-361 | **6,291, 3,268** | 361-536 | 758-1,497 |
| 64, counted until they end | | | 1,184, 1,013 | 321-366 | 369-384 |
| 32 | | | 894, 607 | 302-331 | 329-360 |
| 16 | | | 653, 595 | 359-417 | 315-334 |
| **16, and a quarter of the connections always ready** | 316, 351 | 304-330 | 462, 585 | 352-397 | 265-273 |

So **the seconds came from a server that was slow at handshakes,** and not from TLS. With cheap ones the old client met the goal of 1.5 times a later burst. Now that is 1.0-1.2, and with dear ones 1.2 and **1.7**.
A read also takes any connection that comes free while it waits, and a handshake outlives its read. Second copies and hedges are withheld while handshakes queue. Those three came with the bound, and were not measured apart.

Three whole nodes were left alone for over ten minutes, and then got four bursts of 150. The first's p99 over the median of the others was 1.02 and 0.93 before, and 1.09 and 1.13 with the second row and the quarter.
The quarter costs a quiet node three or four handshakes a second for each endpoint.

## Second copies and the limit

Copies double the reads, so a store can refuse a burst whose first reads it would take. The refusals opened a window and a door, which ended after 3 s, and the next burst did the same.
Now the first run of refusals only ends the copies, for a minute. A window opens if reads that are sent afterwards are refused too.

| 720 first reads a second, and a limit of 1,000 | The slowest page of three bursts | Their medians |
|---|---|---|
| As before, two runs | 1,498, 1,694, 786; 1,376, 1,627, 1,015 | 474-562 |
| **Now** | 575, 584, 504; 591, 626, 546 | 429-466 |

On three whole nodes, with bursts of 300 near 5,500 reads a second, 6-156 searches were refused in each of three runs before, and none in two after. Those made a fifth fewer reads.

**Without copies the heavy tail doubles a page's median,** from 235 ms. Copies for as many reads as the store has room for were not tried.

Where first reads pass the limit, the goal is 1.2 times what they need:

| The store takes | All | A half | A quarter | A ninth |
|---|---|---|---|---|
| Simulated, with the tail and copies: 3 nodes, 4 reads a round | | 1.09 | 1.14 | 1.18 |
| 30 nodes, 16 | | 1.13 | 1.11 | 1.05 |
| 100 nodes, 16 | | 1.13 | 1.09 | **not ended at 1.8** |
| Three real nodes: before | 1.34 | 1.18 | | 1.21 |
| With the first bound | **1.55** | 1.14 | | **1.22** |

The quarter of a hundred nodes is 4,900 reads a second, about the main job on one partition. At a ninth, each node's least window of two reads is twice its share.
The real runs are one each, on starved cores, and their need is that of another burst: the one at 1.55 made 8% more reads than that at 1.34, and a fifth more than its measure. At a ninth a sixth of the clients gave up after 30 s.

## The CPU of a read

A read of 32 KiB takes 77-92 µs without TLS and 97-118 with it, in the `quick` profile, on cores that compilers also used. The profile with TLS is flat:

| The kernel | Allocating | Tokio and its timers | TLS, with new connections | Copying | Signing and HTTP | Checksums and gathering | Limits and hedging |
|---|---|---|---|---|---|---|---|
| 44 | 7, and 12 more in glibc, which nodes don't use | 13 | 15 | 4 | 4 | 3 | 6 |

So **there was nothing worth cutting** in signing, HTTP, checksums or copies: they are a tenth. A burst's 70,000 reads take 6 CPU-s of about 100, and only fewer reads would change that.
Rustls reads a socket 4 KiB at a time. Taking a whole reply with one call saved 3 µs in the kernel and cost 1 in copies, which the runs' noise hides (`one-read-for-a-reply.patch`).

## Wrong guesses

- That a handshake which has taken 25 ms waits for the way, and need not count. Under overload all take that long, so the bound vanished just when it was needed.
- That a failed copy should never be replaced while its twin is in flight. Two tests of scans then failed, probably by the draws that it shifts. It now holds only for a store that has refused reads.

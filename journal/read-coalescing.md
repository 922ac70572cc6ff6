# Read coalescing, and what a request to the store costs

## The problem

A search asks for many small ranges of each segment, and a burst's counts make tens of thousands of requests in a second
or two. The store's latency (30-100 ms) is paid once a round however wide the round is, so merging does not shorten a
search. What it saves is requests: their CPU, their price, and their share of the store's failures.

Other systems bridge gaps of 64 KiB (Lance) to 1 MiB (`object_store`, Vortex) and 4 MiB (tantivy). They derive that from
latency times bandwidth, which is right for a reader that makes one request at a time. We have thousands in flight, so
our break-even is where the CPU for the unwanted bytes equals the CPU of another request.

## Method

`experiments/engine`, binary `reads`: rounds of uncached reads through the engine, on 3 cores, against the test store in
another process on loopback (30-100 ms, 0.5% failures). The 32-core machine was shared, with a load of 14-28, so CPU
times are good to about 15%.

## How wide a gap to bridge

Two pages of 8 KiB with a gap between them; client CPU for the pair, at about 2,000 requests a second.

| gap, pages | 1 | 4 | 8 | 16 | 32 | 100 |
|---|---|---|---|---|---|---|
| one request, µs | 62 | 68 | 76 | 96 | 141 | 272 |
| two requests, µs | 102 | 102 | 112 | 131 | 101 | 106 |

A page costs 2.1 µs and a request about 50, so on loopback the break-even is near 20 pages. The libraries' 1 MiB would
cost nearly three times what it saves. A real network makes bytes dearer than loopback does, so **the gap is 8 pages**.
The first guess was 4. Pages inside a gap are verified and go to the disk cache, but not to memory.

Ranges are split at 1 MiB and fetched in parallel, which also keeps a hedge or a retry cheap.

## Pages

Checksums and caching both want a fixed unit, so an object is stored as 8 KiB pages, each followed by a CRC salted with
the object's id, the page's number and the version. The alternative, checksums inside each format's blocks, would have
left the caches unable to verify what they hold, and every format with the same code to write. The price is 0.05% of the
bytes, and rounding each range out to pages, which the table shows to be a few microseconds.

## Sharing reads in flight

A read joins a request in flight that covers its pages. The obvious way, to register the request when it is wanted,
would let a quiet team join one that is still in a flooding team's queue. So a request can be joined only once it has its
slots, and a read looks again after getting its own. Partial overlaps are not split, since that would make more requests,
not fewer. A request lives as long as anyone waits for it, so a search that gives up after 3 s does not fail the
compaction that joined it.

## The client

One page a request, 12,000 requests a second, 1,500 in flight; three runs of each, alternately.

| | CPU a request | peak memory | p99 of a round of 50 |
|---|---|---|---|
| `object_store` on `reqwest` | 78-84 µs | 110-116 MiB | 238-287 ms |
| our own ranged GET (`store/ranged.rs`) | 37-45 µs | 40-43 MiB | 200-226 ms |

The first profile had no peak to remove: 71% was in user space, spread thinly over parsing the URL again and again,
deriving the signing key for each request, and handing the request to a connection's task and back. Each connection also
kept that task and its buffers. Ours derives the key once a second and keeps an idle connection as a bare socket. Nearly
half of what is left is the kernel. All writes stay on `object_store`.

At first it served `http://` only, so every figure came from a path that a cluster on S3 would not take. With TLS, through HAProxy on
one core (`reads URL --clients 10 --rounds 100`, three runs each, alternately):

| | CPU a request | peak memory |
|---|---|---|
| `object_store` on `reqwest` | 56-63 µs | 56-60 MiB |
| ours | 34-39 µs | 29 MiB |
| ours without TLS (one run) | 34 µs | 16 MiB |

What TLS really costs is new connections. A first round of 500 reads took 1.2-1.3 s and 0.8 ms of CPU a read with either client. The
proxy's one core was the limit, and reads that waited for it were hedged, each with another handshake. A whole burst through that proxy
overwhelmed it, so bursts over TLS are not measured.

## Does our own reader still earn its place?

Two faults put it in doubt: it took a chunked 206 for an error, and it tried a silent address family until its timeout. It also could
not renew its keys. Deleting it would have removed about 500 lines. So I mended it and measured both again (`reads URL --rounds 40`,
with and without `--general`; three runs each, alternately, on 3 cores, at a load of 28-39; plain HTTP).

| | read | CPU a request | peak memory | p99 of a round of 50 |
|---|---|---|---|---|
| `object_store` | 8 KiB, 12,000 a second | 84-101 µs | 111-117 MiB | 257-274 ms |
| ours | | 43-44 µs | 45-46 MiB | 202-205 ms |
| `object_store` | 64 KiB, 4,200 a second | 147-164 µs | 190-215 MiB | 198-211 ms |
| ours | | 80-90 µs | 95-102 MiB | 192-201 ms |

It stays. At the 150,000 requests that a burst may make, the difference is 7-10 CPU-seconds, on nodes that have none to spare, and the memory
is outside every budget. What libraries can do for it they now do. `hyper-util` connects, and races the two address families. The keys come
from the general client's provider once a second, so whatever renews those renews both.

I had assumed that `object_store` at least reads chunked replies. It refuses a GET without `Content-Length`, as the new test showed for named
objects, so it needed a mend of its own (`Observed` in `store/s3.rs`).

## A first burst over TLS

Incidents follow quiet, and idle connections last 15 s. `reads URL --clients 10 --width 25 --rounds 1` is a node's first round of a burst: 250 reads
on two cores. The store was behind nginx with a chain of two RSA certificates and no session tickets. Three runs each, at a load of 60 on 32 cores:

| | Median time of the round | Requests a read | CPU a read |
|---|---|---|---|
| plain, new connections | 108-127 ms | 1.0 | 99-157 µs |
| TLS, new connections | 203-773 ms | 1.1-1.8 | 576-1,074 µs |
| the same with `object_store` | 184-451 ms | 1.2-1.8 | 647-1,745 µs |
| TLS, 256 connections kept ready (`--rest 20`) | 105-114 ms | 1.0 | 120-159 µs |

The handshakes made reads late, and their hedges then needed more handshakes. So a node keeps 128 connections for each core, and replaces
them as they expire or the store closes them. That took 0.7 ms each, or 1.2% of a core. Keeping them alive with requests would take less CPU, but
17 requests a second are billed on every node. Resuming sessions needs the store's help. How long S3 keeps a connection that has sent
no request is not measured. If it is less than 15 s they are replaced sooner, at 80 a second at most.

Over 50 rounds our reader took 117-130 µs a request and 25 MiB, and `object_store` 219-225 µs and 37-54 MiB. That is 14 CPU-seconds of a burst of
150,000 reads, whose goal is 50 in all, and the general client can't open connections ahead. So the reader stays.

## One lookup for many connections

Every measurement named the store by its IP address, which hid that each new connection looked its name up. Idle connections
last 15 s, so a burst after a pause opens all of its own. On S3 that is one `getaddrinfo` and one blocking thread for each,
against a resolver that drops what a machine sends beyond 1,024 packets a second. This was found by reading, and is not
measured on S3.

Connections opened within 250 ms now share a lookup, and take its addresses in turn. A longer life would send them all to the same
few of S3's servers. A lock around the lookup would let one lost packet hold up every hedge too, so a lookup that hangs is
replaced at the same age.

## The first burst was 100 ms slower

The first round of a fresh process, with 1,500 new connections, took 196-208 ms at the median instead of 101, and a tenth
of its reads were hedged. I first suspected the listen backlog, but it was 4,096. Linux doubles a process's table of open
files as it fills, and in a threaded process each doubling stalls every thread that is opening one. Using one high
descriptor at start-up brought that round to 119-124 ms, once the store's own table had grown.

## Time limits and connections in 0.3.0

A page of a listing may take 2 minutes, and completing a multipart upload 15, retries included. An upload is allowed time for all that shares its link.
For ten minutes after it has read a segment, a node keeps 128 connections to an `https://` store open for each core, up to 896, so that a burst need not wait for handshakes.

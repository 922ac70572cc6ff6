# Keeping clients from costing memory

## The problem

A node of 1 GiB must serve 30,000 agents, take a request of 256 MiB, and stay inside its limit whatever clients do. The
engine's budgets cover what a request reserves. They don't see what the HTTP library holds for a connection, nor how long a
client sits on a reservation.

All figures are from release builds with `--memory-limit 1GiB --cores 4`, on a machine shared at a load of 30 to 85 on 32 cores.
A node starts at 30 MiB resident. The limit of 20,000 open files kept every run under 30,000 connections.

## Idle connections

| 13,000 HTTP/1 connections, each after one 100 KB request | resident | for each |
|---|---|---|
| left in hyper | 244 MiB | 17 KB |
| parked: hyper's state dropped between requests | 58 MiB | 2.2 KB |

At 30,000 that would be half the node against a sixteenth. Parking rebuilds hyper's state for every request and costs one more read.
I could not measure the cost: a trivial request took 28 to 58 µs of CPU with it and 19 to 56 µs without, by the machine's load.
The unparked variant is `drive` in `api/server/connection.rs` with the `reusable` return removed. Closing idle connections
sooner was the other option; it races with the client's next request.

The first run found something else. At the limit on open files the node accepted nothing more, and idle connections would have
kept it so for 15 minutes, with no file left for its log. Now the longest idle one is closed while 6,144 files are still free.

## Connections that wait with buffers

A half-sent head, a stalled body and an idle HTTP/2 connection can't be parked. A cap with a queue in front would let stalled
clients keep everyone out until they time out. So a newcomer evicts the one that has been silent longest. Peak resident memory
with 19,000 such connections opened within 4 s, while another team searched and wrote:

| | first version | now | what changed |
|---|---|---|---|
| heads that never end (100 KB, then 60 KB) | 177 MiB | 117 MiB | hyper's buffer capped at 64 KiB, not 128 |
| search bodies stalled at 120 KB | 252 MiB | 192 MiB | the gathered bytes count, and are copied out of hyper's buffers |
| uploads that declare 100 MB and stall | 83 MiB | not rerun | |
| idle HTTP/2 | 208 MiB | 88 MiB | 250 ms to answer GOAWAY, not 1 to 2 s |

The other team got 200 every time, with a median of 5 to 13 ms for a search and a write together. The second row is more than the
341 connections left can hold; I take the rest to be freed memory that the allocator keeps while it has room.

## Request bodies

Reserving the declared length lets a client pin the whole share by sending a header. Growing as bytes arrive lets large requests
knock each other out halfway. So a request reserves everything first, and keeps the unused part only while it sends at 16 MB/s.
The two behaviours can be seen side by side, since a chunked upload has no length to reserve. Three nodes, eight clients at once, no
retries:

| 255 MiB each | saved | gateway's peak |
|---|---|---|
| protobuf with its length | 4 of 8 | 474 MiB |
| protobuf, chunked | 1 of 8 | 428 MiB |
| JSON | 3 of 8 | 345 MiB |
| deflated to 1 MiB | 4 of 8 | 547 MiB |
| random text, deflated to 198 MiB | 1 of 8 | 426 MiB |
| 64 bombs of 1 GiB each | refused | 248 MiB |

The rest got a 503. A decompressed size is counted before it is reserved once it passes 32 MiB, which doubles that work for
large requests and means that a bomb is never held.

I had assumed that a freed buffer leaves resident memory. It doesn't at once: a test saw 1,079 MiB with every permit in order. On
one node, plain requests peaked at 504 to 621 MiB, and at 427 MiB with the allocator's delay set to zero. See
[the allocator](allocator.md).

## Refusals

A refusal is sent before the body is read: with the door full, in 0.08 ms at the median and 4 ms at worst of 200. Most HTTP/1
clients write their whole body before they read, and would see only a reset, so the rest of the body is read and dropped.

## gRPC without a gRPC library

tonic reads and decompresses a whole message on the runtime's threads before the handler sees it, whatever the codec. That is before
any permit. The service is one unary call, so its framing is a hundred lines here, and tonic and the Python SDK are its test clients.

HTTP/2 lets each waiting request send one window of data that nobody has reserved, and the door lets about a thousand wait. So the
window follows the memory limit, from 64 KiB at 1 GiB. On loopback a 20 MB span then took 93 to 471 ms over gRPC and 88 to 118 ms over
HTTP/1. On a real network a stream gets one window for each round trip, so a large body [gets a wider one](bugs/bug-75-grpc-window-too-narrow.md).

## The limits in 0.3.0

Idle HTTP/1 connections keep no buffers. A node keeps 31,000 of them at `--memory-limit 1GiB` and 21,000 more for each
further GiB, or its limit on open files less 6,144 if that is fewer. Idle HTTP/2 connections and slow clients do keep buffers,
and share room for a thirty-second as many. With `--tls-cert` a node keeps 5,200 idle HTTP/1 connections, and 3,500 more for each further GiB.

Past either number the one silent longest is closed: an idle HTTP/2 connection by GOAWAY, after which gRPC clients
reconnect by themselves.

An HTTP/2 stream may send a window of 64 KiB in each round trip at `--memory-limit 1GiB`, and more on larger nodes. Once a body has been read for 1 MiB and 250 ms, the windows
of its connection are 1 MiB until it ends. Requests that wait on such connections share 15 MiB or more for what they send early. One that passes that is reset with `REFUSED_STREAM`, and can be sent again.

TCP and HTTP/2 report reading in steps, so a slow client needs a receive buffer and a window that it can empty in 30 s.

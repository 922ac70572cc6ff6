# Counting what requests really hold

Reservations are made by hand, so each new feature could forget some memory, and four requests were found that did.
Peaks are the highest of any node at 1 GiB, in MiB, from single runs on a busy machine. `tests/contract/appetites.rs` has the same requests.

| Request | Nodes x cores | Before | After | By |
|---|---|---|---|---|
| A count of 500 `(word TRACE(hello))` on 200,000 traces | 3 x 8 | 3,048, in 22 s or a 503 | 266, in 5 s | sending each set of traces once |
| 200 clients with 1,000 `@tool:word` each | 1 x 32 | 2,924 | 773, 810 | stopping requests; `@tool` changed in between too |
| 500 readers of a trace with a long service name | 3 x 8 to 32 | 545-792 | 537-707 | it never passed the limit here |
| Eight teams with 189 MB of ids in one span | 3 x 4 | 1,033, 1,095 | **1,003** | stopping requests, which is not enough to rely on |

On two cores none passed the limit: the doors let in more with more cores, and traces are copied only for other nodes.

## How to know what a request holds

| Option | Verdict |
|---|---|
| The owner's name on every block | Exact, but it takes a block of 16 bytes to 32, and many frees would be atomic. Not built |
| The balance of a thread while it polls the request | Nearly free. But a request that frees a reply of 25 MB and keeps 25 MB decoded from it would seem to hold nothing |
| **Names on blocks over 64 KiB, and the balance for the rest** | Chosen |

With `perf` on a burst and its ingest, the allocator's entry points and all the counting were 0.8% and 0.9% of the nodes' samples in two runs.
That is an upper bound, since it has code that was inlined into them.

## When to act

The counts only rank requests. They include capacity that was never touched and pages that went to the cache, so a limit on them would
refuse what fits. A node acts on its resident size after a purge, which is true, and includes what C libraries take.

A request that is alone goes on until 15/16 of the limit, since it may have been answered before. Of a team's requests the oldest is stopped last: if the
largest always went first, a flood of equal ones would lose each just before it finished.

## What it can't do

A request is stopped between polls. The first case made 1.6 GB in one call to the serializer, and an allocator can only abort there. So it needed a fix of its own.

The fourth is not safe yet. Making a giant text wait for room before it is indexed gave 1,083, on a busier machine, and took 216 s against 121, so that was
dropped. The gauges point elsewhere: a gateway holds such a span twice, as its body and as the message to its writer, and reserves for one (410-500 MiB resident
against 244). A writer takes in that message without asking, even beside a seal of 606 MiB. Both should wait for room.

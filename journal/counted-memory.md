# Counting what requests really hold

Reservations are made by hand, so each new feature could forget some memory, and four requests were found that did.
Peaks are the highest of any node at 1 GiB, in MiB, from single runs on a busy machine. `tests/contract/appetites.rs` has the first three,
and the harness has the fourth, as `overload --only giant-origins`.

| Request | Nodes x cores | Before | After | By |
|---|---|---|---|---|
| A count of 500 `(word TRACE(hello))` on 200,000 traces | 3 x 8 | 3,048, in 22 s or a 503 | 266, in 5 s | sending each set of traces once |
| 200 clients with 1,000 `@tool:word` each | 1 x 32 | 2,924 | 773, 810 | stopping requests; `@tool` changed in between too |
| 500 readers of a trace with a long service name | 3 x 8 to 32 | 545-792 | 537-707 | it never passed the limit here |
| Eight teams with 189 MB of ids in one span | 3 x 4 | 1,033, 1,095 | 890, 898, 903, 905, 933 | keeping the span with its gateway. Stopping requests alone gave 1,003 and 1,008 |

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

## A giant span

A gateway held such a span twice, as its body and as the message to its writer, and had reserved for one (410-500 MiB resident against 244).
The writer took that message in without asking, even beside a seal of 606 MiB.

| Option | Verdict |
|---|---|
| A giant text waits for room before it is indexed | 1,083 MiB, on a busier machine, and 216 s against 121. Dropped |
| Both copies wait for room | Two nodes that each hold a body could wait for each other. Not built |
| **The gateway writes a part of over 32 MiB itself** | Chosen: neither copy exists. All eight were saved in 47-127 s, against 121-131 |

The part may then miss its trace's writer, which costs little: so large a part nearly fills an extent. A gateway that is no writer still sends it on,
and counts its copy. That was not measured.

## Deleted ids

A team with at least an equal share of the memory for deleted ids is refused once that is full, so its limit depends on other teams.
A limit by its own use alone would either be that equal share at all times, which refuses more, or not bound the sum. Only [keeping the ids in the bucket](bugs/bug-88-deleted-ids.md) removes the cause, and the refusal now passes.

# Bug 419: Handshakes, reads and long steps took no turns

A model tester found it. Its first part, [a long usage text](bug-419-long-usage-text.md), was fixed earlier.

## Handshakes

With an RSA certificate of 4,096 bits, one team's clients connected anew for each search. Other teams' median went from 3.4 ms to 174, and the node lost a ledger group's lead. Each signature held the event loop, in order of arrival.

Handshakes now run on the pool's threads, as one team of their own (`Engine::handshake`). They are not among those without a key, since health checks are. They are also one request, so that new ones don't pass those whose signature is made. The others' median was then 4.2 ms, between unloaded ones of 5.3 and 4.7.

## Long steps

A slice can't be interrupted. A top 20 passes it on the event loop, but a count's steps need a thread, and all may be in one team's signatures or giant spans.

The pool now has a spare thread. It takes the long steps of a team that is behind, while other teams have all the other threads. It has their low priority and shorter time slices, so the kernel interrupts them for it.

## Reads from the store

Two floods were tried before any change, each once, with no cache. Neither broke the promise.

| One team | Read | Others' top 20s | Their counts |
|---|---|---|---|
| 60 downloads of traces, on three nodes of one core | 460 MB/s | 0.9x | 1.2x |
| 100 counts of 42 segments, on three nodes that share two cores | 5,300 reads a second | 1.2x | 1.7x |

But about two fifths of the nodes' CPU time was charged to nobody. A search's team now pays in the fair queue for what its reads take on the event loop (`Pool::charging`).

They are still taken in as they arrive. Giving them turns was dropped on paper. Hedges and the store's throttle time each read, and would take a wait for a turn for a slow store. And a read that waits would hold its slots, or its buffer outside any reservation.

## Cost

A handshake crosses to a thread of low priority for each of its steps, and waits behind all earlier ones, also if it is an operator's. A node has one more thread. Each poll of a search's read takes two readings of the clock.
`pool_cpu_seconds_total` includes both, and a reply's `cpu_ms` neither.

## What is left

- A client that connects anew for each search is slowed by another team's handshakes. Nothing tells them apart before the key is sent.
- The burst of counts that held up writes at 54 TB was not run again.

## Tests

The last four in `engine/tests/engine/isolation.rs`, and the script `overload_tls_handshakes_slow_others`.
The script `new_connection_waits_behind_others_handshakes` is expected to fail: beside 60 such clients, a quiet one took 149 ms in place of 7.

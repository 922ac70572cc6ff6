# Bug 80: a burst that filled the link to the store collapsed

**Found by** a model tester, on real processes.

**How it showed.** With the store's replies on a link of 25 MB/s, 346-468 of 600 searches failed after 30 s. Sent 24 at a time, all were answered in 14 s.

**Cause.** Only `SlowDown` opened the throttle. So every search was let in, reads timed out and were sent again, and the link carried bytes that nobody awaited.

**Fix** (`engine/src/store/throttle/congestion.rs`). Late answers limit the reads in flight, and the throttle's intake lets in as many searches as that serves.
A read that waits on such a link is ended by its request's deadline, and not after 3 s. One team's long request closes the intake to nobody else.

The tester's script now answers all 600 in 14.5 s. Two replies were still 503s, and 9,702 were 429s. In another run, ten flushes during the burst took 0.5-2.2 s each,
and a trace of 61 MB was then read over that link in 2.7 s.

**Failed attempts.** The figures are from `engine/tests/engine/throttling.rs`, as the time over what the reads need.

| Attempt | Result |
|---|---|
| Narrow the read slots, and leave admission to the doors | 2.5 on three nodes at a ninth; on thirty it did not end. Doors learn too late |
| Tell a slow store from a queue by the rate of answers | Too noisy both ways. One node that takes a queue for the usual time starves the rest |
| The intake as it was | Its price rose fiftyfold while the first backlog drained, and the link then stood idle: 1.8-2.0 |
| The same growth on each node | One node kept a small share and a backlog of 60 rounds, while the others let searches in: 1.7 |
| As built | 1.11-1.19 on three nodes. On thirty, 1.33-1.35 at a half and a quarter; a ninth was not run to its end |

**Cost.** A queue is noticed only after about 300 ms, so the first searches of a burst are slow. While the limit is on, no second copies are sent. A node so short of CPU that its
reads seem late is limited too. Each read takes the throttle's lock once more.

**Tests.** `a_burst_that_fills_the_link_to_the_store_is_answered` in `faults/test_fairness.py`. In `throttling.rs`: `a_crowd_that_fills_the_link...`,
`one_long_request_that_fills_the_link...` and `a_store_that_is_only_slow_gets_no_search_refused`.

# Bug 168: A slow store was taken for a full link

Found by a model tester.

## How it showed

With a store of 100-600 ms and two cold searches a second, 7 of 16 were refused, all in the first 8 s. With one that went from 30-100 to 30-700 ms as a burst began, 209 of 409 were. `9941ae1` refused none.

## Cause

The fix of [bug 80](bug-80-full-link.md) starts from a usual time of 100 ms, which only a fall in pace could raise, and a new or idle node has no pace. The reads of one cold search land quickest first,
so a store whose times scatter looked just like a queue that grows.

## Fix

A queue is suspected only if reads with little company were quicker (`engine/src/store/throttle/congestion.rs`). Of the latest 16 that were sent with under 16 slots in flight, 14 must have taken at most half of what
reads take now. Those still in flight count as slow. Past 1.5 s the reads are cut whatever the lone ones took, since they would soon be sent again.

Both of the tester's cases now give no refusal. Bug 80's burst still takes 14 s, and its simulated ones on three nodes take what they did.

Telling a queue by its order was considered and not built: on a link that drops packets, reads overtake each other too.

## What is left

Past 1.5 s, reads are no longer cut if much later ones have overtaken them. Over 30 simulated pairs of such a store and a load, that took the refusals from 145 to 16, and `a_very_slow_store_whose_reads_overtake_…` tests it.
Most cold searches run out of time on such a store anyway. One that turns so slow during a wide search can still be mistaken, for about 6 s: at first it looks just like a queue that other nodes have made.
For stores that take at least a second, the fix of [bug 220](bug-220-full-link-on-thirty-nodes.md) made that likelier: up to 3 refusals of 20, from none. `a_store_that_turns_very_slow_…` is expected to fail.
A node whose first reads meet other nodes' queue joins in the cut later.

A model developer found one more case in simulation. If reads begin to take 0-700 ms more while the nodes are busy, 5 searches of 120 get a 429. At 0-400 ms more and a hundred searches a second, one draw of three
had 351 of 1,200. The likely cause is that the node's latest lone reads are from before the change. `a_store_whose_times_begin_to_scatter_…` is expected to fail.

Over 28 draws of the load, that test had refusals in 10. `a_store_that_is_only_slow_…`, which passes with its own draw, failed in 9 of them: six times at 0-700 ms more, and three times at 200-500 ms more, with up to 575 failed searches of 1,000.

## Failed attempts at the rest

Each changed the condition under which `judge` starts a limit. None was kept.

| Attempt | What it cured | Why it failed |
|---|---|---|
| Quick lone reads start no limit while much later reads overtake the late ones | Both tests at 0-700 ms more, in all 28 draws, but not the case of 200-500 ms. The simulated bursts took what they did, on thirty nodes too | A real link that drops packets lets reads overtake. Bug 80's burst on real processes took 21 and 23 s in place of 14, and in a third run 407 of 600 searches failed |
| The same, but only if the batch also has a quick answer | Nothing | The scatter test kept its 5 refusals |
| Reads of over 1.5 s start a limit only once one has timed out in order | The refusals of the very slow store, in all 8 draws. As many searches failed as before, 10 of 12 | Thirty nodes on the narrowest link did not finish in twice the time that their reads need |

The simulated link never drops or reorders, so it passes a change that breaks a real one. A further attempt needs `test_a_burst_that_fills_the_link_…` in `faults/test_fairness.py`, run several times.

## Test

`test_a_store_that_is_only_slow_gets_no_searches_refused` in `faults/test_fairness.py`. `a_store_whose_times_scatter_…` in `engine/tests/engine/throttling.rs` has 35 pairs of a store and a load, of which 32 had refusals.

# Bug 421: a node that begins to starve hurts more than a dead one

It is bug 300, which [the weights](../node-score.md#the-first-second) had left. **It is still open,** and no change was kept for it.

Its test stops one node of three for 90 ms of each 100, under 100 writes a second. Over the first 4 s the p99 was 57 ms, and it may be 1.2 times the 13 ms that it is from a second after that node's death.
So at most four of 400 writes may take over 16 ms.

By reasoning, no rule of weights can meet that. Nine writes arrive during the first stop alone, and five of them have that node as their writer or their group's leader. The second stop begins 10 ms later, and until then
the node looks like one that has stalled once, which must cost it nothing (`a_single_stall_costs_a_node_no_weight`).

It would take both of these:

- A second copy of every part that is 5 ms late. That hides the writer, and doubles the work of a cluster that is merely busy.
- A new leader within about 20 ms of silence, or right after any stall. Every hiccup of a virtual machine would then move the groups.

Both were then built, behind switches. A gateway sent a part that was 10 ms late to a second writer too. And a node reported its first stall of over 20 ms at once, lost its weight for that one report, and handed over what it led.

| p99, ms; one run each | starving | dead |
|---|---|---|
| as it is | 78 | 14 |
| second copies | 99 | 19 |
| a cut at the first stall | 11 | 4 |
| both | 13 (passed) | 16 |
| both, again | 21 | 7 |

The cut does nearly all of that, and the test still failed in two of its three runs. It was not checked whether a chance stall had cut the node before the fault began. And with it `a_single_stall_costs_a_node_no_weight` fails:
one hiccup takes a healthy node's work away, and it needs 40 s to get all back. That is worse than the bug, so neither was kept.

The test compares the start of one fault with the steady state of another. A node that dies silently costs its groups 450 to 600 ms at the start, which is more than this one does. The test was left as it is.

**Test.** `test_a_node_that_begins_to_starve_delays_writes_no_more_than_a_dead_one` in `faults/test_ingest_overload.py` is expected to fail.

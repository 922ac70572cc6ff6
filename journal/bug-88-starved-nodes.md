# Bug 88: Starved nodes took each other for dead

The [journal](scaling.md#13-what-one-machine-can-show) admitted it, and a model tester (journal) listed it. A fault test then showed it.

## How it showed

Eight nodes shared one core with 30 busy programs, under a flood of writes. None had failed, yet they found a peer unreachable six times in 30 s, and each time failed all calls to it.

## Cause

A peer was allowed nine ticks of silence, about half a second, whatever the machine was doing. Counting ticks guards against a stall of the caller. But a starved caller's ticks are only 15-40 ms late, while a peer with
a queue of work needs many turns on the core before it reads a ping. The longest silences in that run were 13 ticks.

## Fix

A node keeps the usual lateness of its ticks (`mesh/src/net/turns.rs`). Past 6 ms it allows a tick more of silence for each half millisecond, up to 2.5 s. One stall does not raise it that far.

Only the node's own lateness counts. A peer that is slow beside a healthy caller should still be failed soon, so that its work goes elsewhere. Hedging is unchanged.

The same nodes also called themselves sick, about ten times in that run, as "starved of CPU, though other nodes are not". One lucky try of any witness was enough for that. A witness must now pass five in a row
(`members/health.rs`), which adds 0.2 s to the verdict.

A thread that only answers pings was not tried. It would vouch for a node whose event loop hangs.

## Cost

A node that is short of CPU, or was in the last ten seconds or so, takes up to 2.5 s to find a frozen peer dead. One that was killed still refuses connections at once.

## What is left

Nine runs on a busy machine had no verdict of death. One of the next two, on a quieter machine, had one about 4 s into the flood. Its cause was not found; the usual lateness may not have risen yet.
So the fault test is still expected to fail now and then. In those two runs nodes also still called themselves sick, eight and four times.

These nodes refuse most writes. Of 1,400 to 3,100 in 30 s, 0 to 38 were acknowledged in the nine runs and 243 and 979 in the two, against 0 to 166 in five runs before the change.

## Test

`starved_nodes_do_not_take_each_other_for_dead` in `faults/test_ingest_overload.py`, the unit test of `turns.rs`, and the simulation's
`sickness::a_starved_node_is_not_sick_for_the_lucky_moments_of_starved_peers`.

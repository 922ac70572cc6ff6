# Bug 88: Starved nodes took each other for dead

The [journal](../scaling.md#13-what-one-machine-can-show) admitted it, and a model tester listed it. A fault test then showed it.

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

## A second cause

With those fixes, nodes still took a peer for dead in 2 runs of 15, about 4 s into the flood, and called themselves sick 2 to 15 times in every run.

Both verdicts rested on timers. But the kernel wakes an idle thread promptly, however small a share of a core a busy one gets. So the team's writer was late and its idle peers were not, though all had the same fortieth of a core.
They allowed it too short a silence, and as witnesses they passed.

Now a node tries what it would get: a thread must compute for 15 ms within 150 ms (`mesh/src/net/starvation.rs`). It does so when a peer has been silent for 200 ms, and when it is asked to be a witness.
One that fails allows the longest silence, and is no witness. No run has had either verdict since.

A wrong guess was that a wait for the node's own lane counts as lag, and makes it rest. It does count, but no node rested in those 15 runs.

## Cost

A node that is short of CPU, or was in the last ten seconds or so, takes up to 2.5 s to find a frozen peer dead. One that was killed still refuses connections at once.
A trial takes 15 ms of CPU, at most once a second, and [less often](../thousand-nodes.md#handshakes) while trials keep failing.

## What is left

These nodes can save about 20 of the test's writes a second, so they must refuse most of a flood. But they save far less than they can. In 30 s:

| Connections | Saved | Refused |
|---|---|---|
| 8 | 229 to 319 | 6 to 8 |
| 24 | 544 to 640 | 0 |
| 64 | 227 to 660 | 245 to 443 |
| 200 | 0 to 384 | 1,300 to 2,400 |

The rows for 24 and 64 began 8 s after the cluster was ready. Starved from the start, while its voters still move, it saved 74 to 392 in 20 s from 24 connections.

The door narrows for the time that requests spend in the engine's queues. Here they wait in event loops and for commits, which it doesn't see. In the worst runs it stayed wide, and nearly every write ran into its deadline.

An attempt had the door count all of a slow write's stay as queueing. Seven runs then saved 0 to 291 (median 78), against 0 to 42 in six runs without it. So the narrowest door is not enough, and the change was dropped, since
an outage would narrow the door for all teams too. A profile of these nodes is flat, with under 5% in copying bodies. Elections are not the cause either: runs with few of them saved 72 to 119.

A second attempt, on a busy machine, with one run for each figure:

| Door | Saved in 20 s from 200 connections | From 24 |
|---|---|---|
| As it is | 79, 36, 43 | 131, 193, 273 |
| Fixed at two or four places from the start | 385, 421 | 315, 374 |
| Counts a write's stay if that is over 1.5 s | 300, 157, 170, 319 | 225, 183, 312, 340 |
| The same, but only on a node that fails the trial of starvation | 76, 224, 4, 23, 230, 33, 81 | 156, 220, 84, 80, 100, 131, 71 |

So a narrow door is enough if it is narrow in time. The third row would let an outage or a large upload narrow it for all teams. The fourth would not, but was not shown to help, and had no run of the old door beside it.
Neither was kept. Holding refusals back for 4 s made no clear difference.

## A third attempt

The pool's threads of low priority are not the cause. With every thread and busy program at one priority, two runs saved 65 and 108 from 24 connections, and 6 and 39 from 200.

From 24 connections a write stays 1.2-4.4 s, of which the door saw under 0.1 s as queueing. Its holders take 0.4-0.9 s, and its commit 0.2-2.7 s. So the door is wide when the flood comes, and narrows only
when the first writes meet their deadlines. After that, a write that has waited 2 s for its place has too little time left.

| saved in 20 s: from 24 connections; from 200 | one run each | later, with the machine's other cores full |
|---|---|---|
| as it is | 63; 1 | 2; 0 and 0; 0 |
| two places | 3; 8 | |
| no wait for a place, and refusals held for 2 s | 30; 2 | |
| two places, and refusals held | 143; 69 | 0; 19 |
| all three | 53; 60 | |
| all three, and no thread at a low priority | 183; 113 | 0; 0 |
| [two to four places and held refusals, on a node that finds itself starved](../../experiments/starved) | | 0-78; 0-36 in 14 runs |

A narrow door and held refusals help only together, and only while the ledger works. In the last column it often did not, with any door. In one such run three nodes reported delays of up to 3-17 s, and
52 changes of voters failed for want of a leader. My reading is that Raft's own calls and elections take a voter's whole share of the core. Nothing was kept. The next thing to try is heartbeats and elections that slow down with the node.

## Tests

`starved_nodes_do_not_take_each_other_for_dead` in `faults/test_ingest_overload.py`, the unit tests of `turns.rs` and `starvation.rs`, and the simulation's
`sickness::a_starved_node_is_not_sick_for_the_lucky_moments_of_starved_peers`. `starved_nodes_save_as_much_of_a_flood_as_of_a_load_that_they_can_take` is expected to fail.

# Bug 81: A seal waited for its team's merge, and one stalled writer slowed all

The docs admitted the collapse, and a model tester (overload) repeated it on one machine. Three causes are fixed. A backlog now drains in a run where it did not, but the scripts of a fleet have not passed.

## How it showed

A seal of 28 MB took 2.1 s alone, and 8.9 s beside its team's merge. In a fleet, a node then stood at its budget for tails with no seal for 14 s, and all nodes' ingest fell with it.

## Causes and fixes

| Cause | Fix |
|---|---|
| After half a second of CPU, a seal ranked behind its team's older merge | A team's seals queue apart, with 16 times the weight of any merge (`engine/src/fair/mod.rs`). Strict priority would stop merges for as long as an overload lasts |
| At 1 GiB a large merge left memory for one small seal. One node's jobs waited 36 s for it in a run of 90 s | Seals borrow what the node has to spare, up to the budget for tails (`cluster/src/worker/job.rs`) |
| Parts waited 1.9 s at a full writer. They held the door's places, and narrowed it for all | A writer that has been full for 600 ms refuses at once, and the part goes to the next. The door's measure leaves out the worst writer (`cluster/src/write/pressure.rs`) |

## Wrong guesses

Passing over a writer whenever it was full made about twice as many seals. Under a general overload it only added extents, so parts stay where they are while most writers make them wait.

## What is not shown

Six nodes ran on four cores of a machine that was building other things. `9941ae1` fell behind for good at 60 MB/s after a freeze, and at 80 MB/s of one team. With the first and third fix, runs at those rates failed too.
But the machine's load moved between 20 and 130, and a build without the fixes passed at 60 MB/s in a quiet minute. Side by side at half the size, the builds with and without them passed or failed together.
So those runs measured the machine.

With all three fixes there was one run, side by side at 28 MB/s on two cores each. The backlog was gone 35 s after the nodes returned, with a p99 of 0.7 s from then on. Without them it never went, and the p99 rose to 44 s.
The script still failed, with 12.4 s where it allows 10. The two tests of a fleet have since passed on nine free cores. They stay marked until they have been seen to fail there without the fixes.

## Cost

Merges get a seventeenth of upkeep's CPU while a seal runs. A team whose writer is passed over opens one more extent, which has none of its traces' earlier text. A borrowing seal takes its memory from the cache.

## Tests

`a_seal_does_not_wait_for_its_own_teams_merge` in `faults/test_ingest_overload.py`. In the simulation, `jobs::a_writer_whose_seals_have_stalled_is_passed_over` and `a_merges_memory_starves_no_large_seal`.

# Bug 81: A seal waited for its team's merge, and one stalled writer slowed all

The docs admitted the collapse, and a model tester repeated it on one machine. Three causes are fixed. A large team can still fall behind once its merges begin, and a backlog can still outlast its cause.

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
The script still failed, with 12.4 s where it allows 10.

## On cores of their own

Later runs had nine cores to themselves, on a machine whose other cores were busy. In brackets is a node's CPU in the first 10 s, in cores. It moved between 0.48 and 0.73 for one build at one rate, so the cores' speed was not steady.
The builds with the fixes had no link-time optimization, and `9941ae1` is the release.

| Test | MB/s | `9941ae1` | With the fixes |
|---|---|---|---|
| Merges: the worst 10 s, and the worst p99 | 100 | Passed: 100, 0.2 s (0.47) | Failed: 79, 12.8 s (0.70) |
| | 110 | Failed: 38, 56 s (0.73). Failed: 86, 6.4 s (0.48) | Passed: 77, 2.8 s (0.72); 109, 0.8 s (0.79); 108, 1.2 s (0.83) |
| Freeze: the p99 at 25-35 s after it | 75 | Passed: 0.1 s (0.40) | |
| | 90 | Passed: 0.1 s (0.52) | Passed: 0.1 s (0.40) |
| | 95 | Failed: 35 s (0.50) | |
| | 100 | Failed: 33 s (0.44) | Failed: 35 s (0.63) |
| | 110 | Failed: 39 s (0.57) | Failed: 39 s (0.66) |

So the fixes help a team whose merges begin, but not in every run. The backlog of a freeze is not shown to be better. While it lasts, the nodes use 0.8 to 0.95 cores for about the rate that took 0.65 before,
their tails stay at the budget, and each door refuses some 300 times a second. Which of these feeds the others was not found.

The test of the freeze now sends 100 MB/s, since at 75 it passed without the fixes. Both tests stay marked.

## An attempt on the backlog

While a node's door refused writes, it began no merge for up to 90 s, and its new seals had the same share of the CPU as ingest. The tests' fleets ran with and without that, in turn, three times each.
Three clusters shared an otherwise idle machine of 32 cores, without link-time optimization.

| Fleet | Figure | Without | With |
|---|---|---|---|
| Freeze, 100 MB/s | The p99 at 25-35 s after it | 37, 30, 35 s | 33, 0.1, 37 s |
| | The p99 at 45-55 s | 53, 0.1, 0.2 s | 49, 0.1, 50 s |
| Freeze, 130 MB/s | Saved from 5 s after it, MB/s | 107, 121, 113 | 119, 141, 107 |
| One team, 125 MB/s | The worst p99 after the first 10 s | 47, 1.3, 1.2 s | 1.2, 0.8, 5.0 s |

That is no clear gain, so it was dropped. It does show that merges are not what keeps the backlog. Without them, the nodes went on refusing writes while they used only 0.7 to 0.85 cores.
In the two runs at 100 MB/s that did not recover, the rests that a flood must take grew to 6 and 12 s in 10 s, over all nodes. Those rests and the budget for tails are the leads that remain.

At 100 MB/s the freeze's fleet takes 0.5 cores a node in its first 10 s, and 0.8 once it seals and merges. So it has less to spare than its start suggests.

## Cost

Merges get a seventeenth of upkeep's CPU while a seal runs. A team whose writer is passed over opens one more extent, which has none of its traces' earlier text. A borrowing seal takes its memory from the cache.

## Tests

`a_seal_does_not_wait_for_its_own_teams_merge` in `faults/test_ingest_overload.py`. In the simulation, `jobs::a_writer_whose_seals_have_stalled_is_passed_over` and `a_merges_memory_starves_no_large_seal`.

# Bug 413: A burst of costly searches was refused after the work

A model tester found it.

## How it showed

Six nodes of one core got bursts of searches whose segments lay on few of them. Hundreds were let in, worked on and refused after 1.9 s. Some were still refused after 30 s of obeying hints, though the burst fitted the CPU.

## Cause

A part's waits came back only with its answer. So a door took a search that another node had refused for a success that never queued, and widened.

By arithmetic, narrow doors are not enough either. Six of the narrowest let in twelve tables, which is more than one searcher finishes in 1.9 s. Newcomers go first there, so it begins all and finishes few.

## Fix

- The caller of a refused part tells its own door how long that took (`cluster/src/base/delegate.rs`). No message changes.
- A searcher keeps a *line* of each team's short pages, and one of its scans (`engine/src/lines.rs`). It refuses a search that has hardly begun if the waits in that line leave it too little time.

The two were not measured apart.

## Result

`c1d3b2bc` and the fix ran in turn, three times, on 32 AMD EPYC cores with only other clusters beside them.

| | 0.3.0 | with the fix |
|---|---|---|
| Three bursts of top 20s: failed after 30 s | 2, 544, 0 | 0, 0, 0 |
| tries refused after over 1.5 s | 1,313; 5,224; 883 | 0, 0, 0 |
| Five times capacity: answered, % of capacity | 69, 91, 70 | 99, 100, 86 |
| refused after over 1.5 s | 1,205; 1,099; 1,072 | 0, 0, 0 |
| the median refusal, ms | 1,915 | 6-7 |
| A burst of 89-159 tables: failed after 30 s | 23, 44, 10 | 0, 0, 0 |
| tries refused after over 1.5 s | 185, 204, 171 | 9, 24, 22 |

The [slow fleet](../slow-cores.md) ran once with each, and the fix had that of [bug 417](bug-417-backlog-of-writes.md) too. The p99 of its small bursts went from 228 ms to 223, of the large one from 1,523 to 717, and of acknowledgments during that from 104 to **169**.

All nine scripts about overload ran again before 0.4.0, on eight cores. The surge's gave 71% once, while compilers shared those cores, and 99% and 139% on cores of its own. None of the three had a refusal after over 1.5 s.
The others passed, though 41 tries of 81 tables were refused late beside those compilers.

## A failed attempt

A line first refused whenever twice the expected wait was too long. On a slow machine that refused twelve steady clients. It now doubles the wait only after a recent refusal.

## What is left

- Searches of tails in the first wave, and long pages, join no line. Only the doors hear of their refusals.
- A refused part's CPU time is missing from its request's bill.
- A burst's first two seconds can still be refused late.

## Tests

`faults/test_bursts.py`, in which 0.3.0 failed 37 of 41 tables and the fix none of 47. The last two tests in `engine/tests/engine/door.rs` cover the door and the lines.

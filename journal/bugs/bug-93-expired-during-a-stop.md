# Bug 93: After a stop, expired spans were served

The docs admitted it, and a model tester reproduced it.

## How it showed

With a retention of 20 s and a stop of 60 s, searches found expired spans for 25 s after the start. A span past the retention got a full success, and lifting the retention kept all 30 for good.

## Cause

A cutoff moves by at most twice the time that its group's ticks have counted, so that clocks which jump together destroy nothing. A group without a leader has no ticks.

## Fix

A leader that finds a cutoff more than 4 s behind moves it at once (`upkeep/expiry.rs`), but only to a time that two kinds of witness have both reached:

- most of the nodes' clocks, each without the jumps that it has made since its node started;
- the bucket's clock, read from the date of an empty object.

The first keeps a jump of every clock from passing for a stop at the next election. The second keeps nodes that all start with a wrong date, such as a single one, from expiring everything. A longer retention has the
present one catch up first. The command names the retention's revision, so a late copy does nothing.

Believing the nodes' clocks alone would have been shorter, and would have traded spans that are shown too long for spans that are lost. Hiding at once and erasing at twice real time would bring spans back when clocks are put right.

## What stays

While the bucket is down or its clock is behind, a cutoff catches up only at twice real time, and [requests that depend on it are refused](bug-247-bucket-clock-behind-after-a-stop.md). If most nodes start with a date far ahead and the bucket has it too, as under `up` on one machine, nothing can tell that from a stop.

No fix can keep both guarantees there. Take two runs that start from the same disks and bucket. In one the cluster was stopped for 40 days. In the other it was stopped for a minute, and every clock, the bucket's too, is 40 days
ahead. Monotonic clocks don't outlast a reboot, so every input is the same, and so is every answer. The first run must hide the spans that are now past the retention, and the second must show them.

Hiding them at once and erasing them slowly does not help. The second run's searches still miss them. And to show them again once the clocks go back, the first run would have to do so when its clocks go wrong in that direction, which
the promises rule out: clocks that are put right bring nothing back. `9941ae1` got the second run right and the first wrong, after every stop. Today's rule is wrong only if every clock is. [Bug 315](bug-315-wrong-date-at-a-start.md) later chose to bring the spans back in just that case.

## Cost

Up to five more small calls every 2 s for each group that has a retention, and a PUT and a GET after a gap. One command of format 4.

## Tests

Those of a stop in the simulation's `scenarios/retention.rs`, and `spans_that_expired_during_a_stop_are_hidden_after_it` in `faults/`.

# Bug 143: Clocks that were behind at the start switched retention off

Found by a model tester.

## How it showed

All nodes started an hour behind and were put right 10 s later. Spans with a retention of 20 s were still found after 171 s.

## Cause

The cutoff went back by the hour. The step forward counted as a jump, which is never trusted ([bug 93](bug-93-expired-during-a-stop.md)).

## Fix

A node reads the bucket's clock at its start, and may later jump as far as that was ahead (`upkeep/expiry.rs`). That costs a PUT and a GET for each start.

If the bucket answers only after the step, or was behind too, nothing tells the step from a wrong jump of all clocks. The cutoff then catches up at twice real time, until a restart or a new retention.

## Test

`clocks_that_start_behind_and_are_put_right_do_not_switch_a_retention_off` in the simulation.

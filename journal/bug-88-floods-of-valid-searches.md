# Bug 88: A flood of valid searches slowed other teams past 2x

The records admitted it, and a model tester (journal) listed it. A fault test then showed it.

## How it showed

Cheap searches, 600 at a time, on three nodes that share two cores, took other teams' median to 2.9x.

## Cause

Two thirds of the nodes' CPU went to the socket threads, where it was [charged to nobody](bug-83-small-writes.md). And a flood of searches never got more than the usual rest unless the event loop stalled for a millisecond.
At the usual rest, three nodes still fill two cores.

## Fix

A flood of searches pays for its overhead, and starts in line, as one of writes does. If it swamps its line or the door, it too may get the longest rest.

Searches had 4 s before they counted as a flood, which is for an incident's burst. That has 600 searches, so a node now also takes 640 in a row for a flood.

## Cost

While the event loop is late and another team searches, a flood of searches that is being refused keeps a tenth of the pool, where it kept a third. It does so too if the loop is late for another reason.

## What is left

Other teams still feel a flood's first 1 to 4 s. In steps of half a second their median was 31, 12, 9 and 5 ms, against 4 unloaded. The first 640 searches can't be told from a burst, and a burst is meant to be fast.
`the_start_of_a_flood_does_not_slow_other_teams` is expected to fail.

The thresholds are parts of the cores that a node expects. While other programs took most of those, twelve clients stayed below them, and took others' median to 2.1-2.5x. On a quieter machine the same clients gave 0.9-1.0x.

## Test

`a_flood_of_valid_searches_does_not_slow_other_teams` in `faults/test_fairness.py`, and `restraint::tests::a_thousand_searches_are_no_burst`.

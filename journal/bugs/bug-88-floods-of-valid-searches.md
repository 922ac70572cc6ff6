# Bug 88: A flood of valid searches slowed other teams past 2x

The records admitted it, and a model tester listed it. A fault test then showed it.

## How it showed

Cheap searches, 600 at a time, on three nodes that share two cores, took other teams' median to 2.9x.

## Cause

Two thirds of the nodes' CPU went to the socket threads, where it was [charged to nobody](bug-83-small-writes.md). And a flood of searches never got more than the usual rest unless the event loop stalled for a millisecond.
At the usual rest, three nodes still fill two cores.

## Fix

A flood of searches pays for its overhead, and starts in line, as one of writes does. If it swamps its line or the door, it too may get the longest rest.

Searches had 4 s before they counted as a flood, which is for an incident's burst. That has 600 searches, so a node now also takes 640 in a row for a flood.

## Cost

While the event loop is late, a flood of searches that is being refused can keep as little as a tenth of the pool, where it kept a third. Since [bug 169](bug-169-steady-writer-refused.md) it loses only what other teams need.

## The first seconds

Other teams still felt a flood's first 1 to 4 s. In steps of half a second their median was 31, 12, 9 and 5 ms, against 4 unloaded. The node waited for 640 searches and the end of a window, and the rest then grew for a second.

An incident's burst is of dozens of teams and takes seconds. So a window now ends as soon as one team has two thirds of it with 64 searches or 24 writes, and if that dominates the node, it is a flood. In its first second
a jam raises the rest six times as fast. Beside 600 clients' searches, others' median in the first second was then 1.2-2.0x in thirteen runs, against 2.9-4.7x in six before.

## What is left

Floods of writes are still felt at their start. Three nodes shared three cores of a busy machine.

| Flood | Others' median | Why |
|---|---|---|
| 0.9 MB a request, 96 at a time | 1.2-2.9x in the first second, and 4.6x without the faster rise | The flood is known after 0.2 s, and the bodies that are under way then take as long again |
| one span, 600 at a time | About 2x for 3 s | A steady writer that catches up looks the same to the probes, so the rest waits for slow searches |
| one span, from 3,000 new connections | 20x in the first second, in one run | Accepting them and refusing their requests is work that no rest holds back |

[Bug 418](bug-418-floods-of-writes.md) took up the first two.

The thresholds are parts of the cores that a node expects. While other programs took most of those, twelve clients stayed below them, and took others' median to 2.1-2.5x. On a quieter machine the same clients gave 0.9-1.0x.

## Test

`a_flood_of_valid_searches_does_not_slow_other_teams` and `the_start_of_a_flood_does_not_slow_other_teams` in `faults/test_fairness.py`.
In `restraint::tests`: `a_thousand_searches_are_no_burst` and `one_teams_rush_is_held_back_at_once`.

# Bug 120: `--replicas` was accepted, and then refused after growth

Found by a model tester.

## How it showed

A cluster of three was founded without `--replicas`, and restarted with `--replicas 3`. Grown to five, none of its nodes started again.

## Cause

The fix of [bug 25](bug-25-replicas-ignored.md) compared the option with the copies that the cluster keeps at present.

## Fix

The bucket notes each value that a node has started with, and that value is accepted from then on, with a warning (`bucket/start.rs`). A note in the data folder would not have served a node with a new disk.

## Test

`options_that_were_accepted_still_start_a_cluster_that_has_grown` in `faults/test_starts.py`.

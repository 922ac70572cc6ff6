# Bug 109: A node whose seeds were drained could not restart while the bucket was down

Found by a model tester.

## How it showed

The cluster's seed had been drained, as the docs allow. A node with no vote in the root group was restarted on its intact folder during an outage of the bucket. It stayed out until the bucket was back, and its `/readyz` advised `accept-loss`.

## Cause

A starting node knew two ways to the root group: its seeds, and the bucket's record of the voters (`members/discovery.rs`).

## Fix

A node keeps the root's voters in the file `voters` of its data folder, and looks among them from its start (`node/folder.rs`). The file only says whom to ask, so an old or damaged one costs time and nothing else.
It came with the fix for [bug 19](bug-19-old-disks-believed.md).

A node with an empty folder still needs a seed or the bucket. So does one that was away while all the voters that it knew were replaced.

## Cost

One small synced write on each node whenever the root's voters change.

## Test

`a_node_restarts_without_its_seed_while_the_bucket_is_down` in `faults/test_starts.py`, which was expected to fail until the fix.

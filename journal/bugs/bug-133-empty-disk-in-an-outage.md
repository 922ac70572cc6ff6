# Bug 133: A node with an empty disk exited during an outage of the bucket

Found by a model tester.

## How it showed

It exited after 31 s, and nothing brought it back when the outage ended.

## Cause

It needs the bucket to learn its cluster, and took the end of the store's retries for final.

## Fix

While a seed answers, it logs the cause and tries again (`members/founding.rs`). Wrong keys or a wrong bucket are refused sooner than an outage is given up, and still end it.

## Test

`a_node_with_an_empty_disk_waits_for_the_bucket` in the simulation.

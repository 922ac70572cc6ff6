# Bug 134: `flush` waited a minute for a bucket that refused only writes

Found by a model tester.

## How it showed

`flush` and `compact` got their 503 after 60 s.

## Cause

While they waited, they tested the bucket only with reads.

## Fix

They also try a write whose condition can't hold, every 0.4 s (`node/flush.rs`). A node that is alone in failing that goes on waiting, since others seal for it.

## Test

`a_flush_is_refused_in_time_by_a_bucket_that_takes_no_writes` in the simulation.

## What stays

A store that refuses only segments, or only checkpoints, passes that write. A flush then takes 60 or 30 s to fail.
`flush_is_refused_in_time_by_a_store_that_refuses_only_segments` in `faults/` is expected to fail.

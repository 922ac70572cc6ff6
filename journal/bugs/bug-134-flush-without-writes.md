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

## A store that refuses only some writes

One that refuses only segments, or only checkpoints, passes that write. A flush then took 60 or 30 s to fail.

| Option | Verdict |
|---|---|
| Also try writes under `data/` and `checkpoints/` | It finds a policy by prefix, but no limit on size, full disk or missing multipart call |
| Give up after 5 s without a finished seal | A large seal takes longer than that |
| **Ask the nodes how their real writes fare** | Chosen |

A node remembers a write that has failed for 2 s, or was given up, until 3 s after its last failure. Once a seal or a checkpoint has taken 2.5 s, the flush asks its holders or its leader.
A node tells only if the general write passes, since one that can write nothing stands aside and others seal for it. The failing write may be another job's, so a slow flush can be refused for that too.

A write that is never answered counts too, [since bug 397](bug-397-slow-bucket-fails-revocations.md).

The test is `flush_is_refused_in_time_by_a_store_that_refuses_only_some_writes` in `faults/`.

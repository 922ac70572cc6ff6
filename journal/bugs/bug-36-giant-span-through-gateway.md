# Bug 36: Giant spans through a gateway took a node past its memory limit

The docs admitted it, and a model tester reproduced it.

## How it showed

With requests of 189 MB at gateways and at writers at once, a writer of 1 GiB reached 1,094 MiB, in two runs of four.

## Cause

A writer took in a forwarded part before it had reserved anything, beside the giant request that it held as a gateway itself.

## Fix

Before a gateway sends a part of over 32 MiB, it has the writer reserve as much of its memory for ingest as a request of that size takes (`cluster/src/write/room.rs`).
The wait is an ordinary turn, in the team's order. A second call keeps the reservation and never answers, so a gateway that dies leaves nothing reserved.

The first sketch had the writer fetch the part. A reply's payload would have been one more copy at the gateway.

## Cost

One more round trip for such a part, and a 503 where the writer has no room within 2 s.

## Test

`giant_spans_through_gateways_keep_nodes_within_their_memory` in `faults/test_large_inputs.py`.

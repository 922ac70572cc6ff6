# Bug 105: After a pause, waiting gRPC exports got a final error

Found by a model tester.

## How it showed

Over 20 calls of one connection timed out while the node was paused. On waking, it closed the connection, and the JavaScript SDK dropped the 6 batches that still waited.

## Cause

`h2` takes more than 20 streams that are reset before they are accepted for an attack, and answers ENHANCE_YOUR_CALM. gRPC makes that RESOURCE_EXHAUSTED.

## Fix

The bound is 4,096, which an SDK with 30 calls of 10 s reaches after 20 minutes.

## Cost

A connection can hold that many reset streams for a moment.

## Test

`grpc::calls_that_were_given_up_during_a_pause_spare_one_that_still_waits` in the contract tests.

# Bug 90: A deflate body's tail was dropped, and `export` took any 404 for a deletion

Found by a model tester. A second one confirmed both.

## How it showed

Three deflate streams in one body got a full success, with 1 of 3 spans saved. With one of three URLs ending in `/v1`, `export` wrote 200 of 300 traces and exited with 0.

## Cause

The decoder took a short read for the end, and never asked whether input was left. `export` looked only at the status, and "no such path" has the same code as "no such trace".

## Fix

Input after the end of the stream is a 400. After a 404, `export` searches for the trace, and takes it for gone only on a 200 without a hit. That needs no new error code.

## Cost

One more request for each trace that is gone.

## Test

`a_second_stream_is_read_or_refused` in `api/ingest/decompress.rs`, and `export::a_404_that_is_not_about_the_trace_is_a_failure` in the tests of the command line.

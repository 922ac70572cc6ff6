# Bug 38: An acknowledged trace could not be read

Found by two model testers. A third found the same for writes.

## How it showed

A trace of 3,000 small spans, each with a resource of 24 kB, got a 400 that said to narrow the search. One with large maps got 503s through any node
that did not hold it. A valid request got a 503 every time from a node without the `ingest` role.

## Causes

A trace is read in chunks, which were sized by their spans alone. And nodes parsed each other's spans as a client's request, whose allowance for
repetition follows its size. Spans that are grouped anew need not meet it.

## Fix

A chunk that is too large is asked for again with an eighth of its spans, and each chunk's origins size the next (`cluster/src/read/trace.rs`).
The limits for clients are one type (`spans/src/otlp/allowance.rs`), which `parse_saved` does without. Nodes and `tidewrack trace` use that.

## Cost

Such a trace's first chunk is fetched in vain once or twice.

## Tests

`giants::a_trace_of_small_spans_with_large_resources_is_read`, and `limits::spans_that_were_let_in_are_read_again_however_they_are_grouped` in `spans`.

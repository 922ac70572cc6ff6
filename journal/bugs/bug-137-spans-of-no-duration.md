# Bug 137: A large request of spans with no duration got a 413

Found by a model tester. `9941ae1` saved the request.

## How it showed

Nine spans of 20 MB, each with equal start and end and an attribute `body`, got a 413 from a node of 1 GiB.

## Cause

Such a span has the shape of a log record of format 2, so its trace id is moved to its end to tell them apart. That made a copy of each, and the request no longer fitted the memory for ingest.

## Fix

The parser notes where those spans are, changes them in the request's own buffer, and reads it again (`spans/src/otlp/request.rs`). It can't change them as it goes, since the spans before them share that buffer.

## Cost

A request with such a span is parsed twice.

## Tests

`giant_spans_of_no_duration_are_saved` in `faults/test_large_inputs.py`, and `logs::spans_that_look_like_former_records_are_told_apart_without_copies`.

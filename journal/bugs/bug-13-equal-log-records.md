# Bug 13: Equal log records were saved as one

Found by a model tester, with OpenTelemetry's JavaScript instrumentation for OpenAI.

## How it showed

That instrumentation gives all messages of a conversation one time, so a user's ten "yes" are ten equal records. The request got a full
success, and 14 of its 22 records were saved.

## Cause

A record's id was a hash of its content and origin, and the gateway keeps one copy of each id in a request.

## Fix

The parser counts the equal records of the whole request (`spans/src/otlp/copies.rs`), and adds to the hash how many came before. The first keeps
its id, and the same request always gives the same ids. The tester's sketch counted within a scope, which misses a scope or a resource that comes twice.

`import` reads a file of protobuf one resource at a time, though it is one request. It numbers those parts again in order. Two lines of JSON
are two requests, so a record in both is a resend.

## Cost

A look in a hash table for each record, and about 60 bytes for each until the request is parsed. Equal records that an SDK puts in different
batches are still one span: nothing tells them from a resend.

## Tests

`logs::equal_records_in_one_request_are_as_many_spans` in `spans`, and `files::import_saves_equal_log_records_of_one_request_as_as_many_spans`.

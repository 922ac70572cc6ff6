# Bug 694: a table of tokens by model lacked Logfire's streamed calls

A model tester found it with the real SDK: 800 tokens for 1,800, with no hint.

**Cause.** Logfire ends a request's span when the stream opens, and logs the tokens later. The fix of [bug 355](bug-355-missing-tokens.md) left the model on the first and the tokens on the second.

**Fix** (`spans/src/query/call.rs`). The record is the call, and the request's span is none if it knows nothing of an outcome. Both rules need the attribute `async`, which Logfire puts on both. That keeps them in step, and spares its spans for the Agents SDK, which have the same names.
`CallReader::RULES` is 2, so stored spans follow too. That was checked on the real SDK's spans, sealed by 0.3.0. If a client's own span has the same response, that one counts.

**Not chosen.** Pairing the two in a search would lose no call. But they don't overlap, and counts over 50,000 calls, which were right, would double.

**Cost.** Such a call has no duration, where it had the time until the stream opened. The record's attribute `duration` has the stream's.

**Still open.** No attribute says that a chat's request was streamed. One that succeeded, but of whose answer Logfire records nothing, counted as a call without tokens and now does not count: a stream that is never read, a record below Logfire's `min_level`, or a reply that is read as raw bytes.

**Test.** `a_call_that_logfire_streams_has_its_model_and_its_tokens_on_one_span` in `crates/tidewrack/tests/contract/calls.rs`, and `logfire_stream` in `interop/calls.py`. `a_request_of_logfire_counts_though_nothing_is_recorded_of_its_answer` is expected to fail.

# Bug 694: a table of tokens by model lacks Logfire's streamed calls (open)

A model tester found it with the real SDK: 800 tokens for 1,800, with no hint.

**Cause.** Logfire ends a request's span when the stream opens, and logs the tokens later. The fix of [bug 355](bug-355-missing-tokens.md) left the model on the first and the tokens on the second.

For the same reason, a streamed call or its tokens may count twice, mostly with no hint, if another instrumentation records it too. So may the tokens of a stream of Anthropic's client that is left early.

**An attempt that was undone.** The record became the call, and the request's span was none if it knew nothing of an outcome. That mended the table, and most of those double counts. But no attribute says that a request was streamed, or that a record will follow.
A second model tester found, with the real SDKs, that counts which had been right were now wrong:

| Case | Calls counted, for 2 | Why |
|---|---|---|
| OpenInference traces OpenAI's client, and then Logfire does | 4 | The request's span was the link between its child and the record |
| A stream of Anthropic's is left early | 4, with no hint | The record comes when Python collects the generator, too late to overlap the client's span |
| A stream of OpenAI's is left early or never read, or a reply is read through `with_streaming_response` | 0 or 1 | There is no record |
| Logfire 3.25 or 4.3 streams the Responses API | 0 | Those versions write no record for it |

Further rules could mend three of these, but not the third. Lost calls are worse than tokens without a model, so the rules are as before, and `CallReader::RULES` is 1 again. No release has stored 2. What 0.3.0 stored has 0, and is read anew.

**Not chosen.** Pairing the two in a search would lose no call. But they don't overlap, and counts over 50,000 calls, which were right, would double.

**What there is.** A sum of tokens with a condition on `@call.model` has a hint if it leaves such records out (`api/hints/totals.rs`). That costs those sums one more search of the index, and a second if the team has such records.
Without the condition the sum has them, and a table has them in the row without a model.

**Test.** In `crates/tidewrack/tests/contract/calls.rs`, `a_call_that_logfire_streams_has_its_model_and_its_tokens_on_one_span` and `a_call_that_logfire_streams_counts_once_inside_a_clients_span` are expected to fail.
`a_request_of_logfire_counts_once_whatever_is_recorded_of_its_answer` guards against the attempt's faults, and `a_sum_says_that_it_lacks_the_tokens_without_a_model` tests the hint.

# Bug 701: a transcript had an empty list of messages as the answer `[]`

A model tester saw it with real SDKs.

**Cause.** JSON without a message is shown as it is.

**Fix** (`transcript/sides.rs`). An empty `gen_ai.input.messages` or `gen_ai.output.messages` says nothing. Under a key such as `output.value` it stays, since a model may have written it.

**Test.** `an_empty_list_of_messages_is_no_answer` in `crates/tidewrack/tests/contract/transcripts.rs`.

# Bug 692: a transcript invented a call without arguments for each streamed one

A model tester found it with LangChain's `ChatAnthropic` under OpenInference. Two payments read as four.

**Cause.** The call's part keeps an empty `input` beside its `partial_json`, so it differed from the same call in `tool_calls`.

**Fix** (`transcript/messages.rs`). `partial_json` stands for an empty `input`. Matching by id would have hidden arguments that differ.

**Test.** `a_streamed_call_is_there_once_with_its_arguments` in `crates/tidewrack/tests/contract/transcripts.rs`.

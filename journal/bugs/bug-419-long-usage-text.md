# Bug 419: a long usage text held a thread

A model tester found it. Searches for the `@call.model` of a span with 20 MB in `mlflow.chat.tokenUsage` made other teams' searches many times slower. This is one of the bug's three parts.

**Cause.** The text was walked once for each of eight members, in one step.

**Fix.** It is walked once, and the writer, searches and transcripts may pause between any two members (`spans/src/query/usage.rs`).

**Cost.** None.

**Test.** `a_long_usage_text_is_read_once_and_in_short_steps` in `crates/spans/tests/calls.rs`.

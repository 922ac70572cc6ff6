# Bug 704: a transcript doubled an answer that three spans record

A model tester found it with LiteLLM's span, Logfire's inside it, and OpenInference's for OpenAI's client inside that. The answer and its tool calls were there twice.
Release 0.3.0 has it too. With a model that reasons, [bug 691](bug-691-reasoning-shown-as-an-answer.md) had hidden it.

**Cause.** All of the middle span's answer was a repeat, so that span was not remembered, and the innermost had no known parent.

**Fix** (`transcript/history.rs`). Such spans are remembered in a list of their own, and only their children are compared with them.

**Not chosen.** In the list of calls they would take half its room. And of two equal requests side by side, each recorded twice, the second could pass for a repeat of the first one's inner span.

**Cost.** Up to 17 more digests of calls for a transcript.

**Test.** `an_answer_is_there_once_if_three_nested_spans_record_it` in `crates/tidewrack/tests/contract/transcripts.rs`.

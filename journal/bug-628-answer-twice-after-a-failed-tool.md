# Bug 628: a transcript had an answer twice after a tool had failed

A model tester found it, with pydantic-ai and an instrumentation of OpenAI's client. No release has it.

**Cause.** Two spans were one call only if their inputs ended alike, and the two word a failure differently.

**Fix** (`transcript/history.rs`). A child with its parent's answer is the same call, unless their ids differ. Both wordings of the result are shown.

**Test.** `an_answer_is_there_once_if_parent_and_child_word_a_result_differently` in `crates/tidewrack/tests/contract/transcripts.rs`.

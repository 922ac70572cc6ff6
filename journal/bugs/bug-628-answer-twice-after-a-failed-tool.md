# Bug 628: a transcript had an answer twice after a tool had failed

A model tester found it, with pydantic-ai and an instrumentation of OpenAI's client. No release has it.

**Cause.** Two spans were one call only if their inputs ended alike, and the two word a failure differently.

**Fix** (`transcript/history.rs`). If both inputs end in a tool's result, a child with its parent's answer is the same call, unless their ids differ. Both wordings of the result are shown.

**Failed attempt.** At first that held for any child with its parent's answer. A model tester showed that this hid a guard's answers to other questions, and a result that came a second time.

**Test.** `an_answer_is_there_once_if_parent_and_child_word_a_result_differently` and `a_call_inside_another_keeps_its_own_question_and_answer` in `crates/tidewrack/tests/contract/transcripts.rs`.

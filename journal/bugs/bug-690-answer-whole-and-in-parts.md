# Bug 690: a transcript of OpenAI's Agents SDK had every answer twice

A model tester found it with the real SDK under OpenInference, and with Agno.

**Cause.** They write a text both as `message.content` and among `message.contents`. Both were shown.

**Fix** (`transcript/sides.rs`). The whole is left out if it is exactly the parts that are no reasoning, joined by nothing or by line breaks. One that says anything else stays.

**Test.** `an_answer_is_there_once_if_it_is_sent_both_whole_and_in_parts` in `crates/tidewrack/tests/contract/transcripts.rs`.

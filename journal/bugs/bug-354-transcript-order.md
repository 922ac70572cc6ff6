# Bug 354: transcripts were out of order, doubled calls and named wrong speakers

A model tester found it. JavaScript's clock starts spans at whole milliseconds, so a result came after the answer that was made from it. Real traces had the user before the system prompt, calls twice, and a retrieved document as the assistant's.

**Cause.** A result waited for its span's end though an input had repeated it. Spans with equal starts came in the order of their ids. Only a child could be a second record of a call. Any span's output was the assistant's.

**Fix.** An input that repeats a waiting entry shows it there. Equal starts are ordered from the outside in, and then by their ends (`transcript/order.rs`). An agent's input waits for its model's instructions, if that model gets it.
Two overlapping spans of different names, with one question and answer, are one call. What a framework's inner step gives, if nobody has said it, is a result under that step's name.

**Cost.** Each span of up to 4 MiB is copied once.

**Test.** `a_transcript_invents_nothing_and_hides_nothing` in `crates/tidewrack/tests/contract/conversations.rs`, `each_run_of_a_tool_is_there_once_and_as_it_was` in `crates/tidewrack/tests/contract/transcripts.rs`, and `refusals_retries_steps_and_long_errors_are_told_truly` in `crates/tidewrack/tests/contract/transcripts.rs`.

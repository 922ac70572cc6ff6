# Bug 353: a transcript dropped results and refusals

A model tester found it. A result such as `{"name":"Ann","role":"user"}` gave no entry, and nor did OpenAI's `refusal`.

**Cause.** An object with a role was taken for a message, and one without a known content gave nothing.

**Fix.** A tool's result is data. Only LangChain's message around it, or a list of parts that have nothing but text, is taken off. An object that the reader does not understand is shown as it is. `refusal` is read, and an empty result has an entry.

**Cost.** None.

**Test.** `a_transcript_invents_nothing_and_hides_nothing` in `crates/tidewrack/tests/contract/conversations.rs`, and `refusals_retries_steps_and_long_errors_are_told_truly` in `crates/tidewrack/tests/contract/transcripts.rs`.

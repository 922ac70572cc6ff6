# Bug 702: a transcript of OpenAI's Agents SDK under Logfire has no messages

A model tester saw it with the real SDK and the Responses API. The transcript has only the tools.

**Cause.** Logfire puts the input and the answer into one attribute, `events`, which no alias has.

**Open.** No fix was tried. The name is too common to read on every span, and the list would have to be split into input and answer.

**Test.** `the_messages_of_openais_agents_are_there_under_logfire` in `crates/tidewrack/tests/contract/transcripts.rs` is expected to fail.

**Closed after 0.4.0** (`transcript/sides.rs`). `events` is read only on a model's span of Logfire, and what follows its last input is the answer. That test passes, and `interop/` checks the real SDK.

# Bug 351: typed text became messages and tool calls

A model tester found it. A user typed a JSON list of messages and then an attack. The transcript showed a system prompt and a payment, and not the attack. The span's panel on the page did much the same.

**Cause.** One reader took any text that started like JSON for messages, at any depth, and the version with the most pieces won.

**Fix.** Each place has a form (`transcript/texts.rs`). A message's content, a value that is marked `text/plain`, and a tool's data are never messages. Inside a message no other speaker can appear, and JSON with anything after it is text.
Where a key may hold either, other evidence decides: if a model's input has the whole text inside one message, it was typed. The page has the same list of places (`messages.js`).

**Cost.** Old versions of OpenLLMetry write Anthropic's calls and results as JSON in a numbered content. That can't be told from typed text, so it is shown as text.

**Still open.** An attribute such as `input.value` may be nothing but a JSON list of messages, with no type beside it and no model's span that has it as a message. It is read as messages, since an SDK's record has the very same bytes.

**Test.** `a_transcript_invents_nothing_and_hides_nothing` in `crates/tidewrack/tests/contract/conversations.rs`, and `crates/tidewrack/web/test/speakers.test.js`.
`typed_messages_stay_text_if_no_model_is_recorded` in `crates/tidewrack/tests/contract/transcripts.rs` shows what is left, and is expected to fail.

**Closed after 0.4.0,** since [the model calls decide](../transcript-by-calls.md). Such a list is shown whole if it has a new message of another speaker. That test passes.

# Bug 521: typed text became messages if a step came before the model

A model tester found it. With a tool or a retriever before the model, a typed list of messages was a system prompt and a payment, as in bug 351.

**Cause.** An input was shown as soon as anything else was due, before a model's input could tell that it was typed. Outputs were never checked.

**Fix.** From the first span with such a text on, all spans wait for the next model's input, which decides for inputs and outputs (`transcript/typed.rs`).

**Cost.** Up to 1,024 spans or 8 MiB of memory wait. Past that, or if only a later model gets the text, it is still read as messages.

**Test.** `typed_messages_stay_text_if_a_step_comes_before_the_model` in `crates/tidewrack/tests/contract/transcripts.rs`.
`typed_messages_stay_text_if_only_a_later_model_gets_them` there shows what is left, and is expected to fail.

**Closed after 0.4.0,** since [the model calls decide](../transcript-by-calls.md). No spans wait any longer, and that test passes.

# Bug 574: a transcript dropped what agents repeated

A model tester found it. Inside a session's span, an agent's second "confirm?", "yes" and "paid" were missing. So was one of two equal answers, or results, side by side. 0.3.0 has it too.

**Cause.** A span that ran during another was never a turn. And a call that ran beside one with the same last message had nothing new in its input.

**Fix** (`transcript/turns.rs`, `history.rs`). An inner span starts a turn if its message is new, if that message's own turn is over, or if a span of its name has had a turn there. An agent that was asked keeps its answer,
unless a model that may work for it gave it meanwhile, or an agent below it does. An input that goes on from an answer is no repeat of another call's.

**Failed attempt.** That last rule doubled the results of a real trace with two instrumentations, so an equal answer from another scope still marks a repeat. The transcripts of 1,131 real traces are as before.

**Nearby.** Typed JSON was read as messages if the model got it without its last line break. A failed call's error stood before its question if that came as a log record.

**Cost.** Up to 5 MB for the spans above each span. The fix invented messages, and was narrowed (bugs 607 and 608).

**Tests.** `what_agents_repeat_is_there_and_what_they_pass_along_is_not`, `typed_messages_stay_text_if_the_model_gets_them_trimmed` and the three after `what_agents_repeat…` in `crates/tidewrack/tests/contract/transcripts.rs`.
`an_answer_is_there_once_if_two_instrumentations_send_log_records` there shows what is left, and is expected to fail.

**Closed after 0.4.0,** since [the model calls decide](../transcript-by-calls.md). A log record's answer belongs to the span above it, and that test passes.

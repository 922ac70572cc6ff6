# Bug 607: a transcript invented what inner spans passed along

A model tester found it in the fix of bug 574, before any release. A plain function inside a run that returned the question was shown as an answer. One that got the answer was shown as the user, and one that returned it doubled it.

**Cause.** An inner span kept its answer if it only had a known message. And any known text started a turn once a span of that name had had one.

**Fix** (`transcript/turns.rs`, `history.rs`). An inner span keeps a known answer only if it starts a turn and does not return its input. To repeat the last answer, or a text that no model said, it must follow a span of its name that answered.
A known text starts a turn only if it has started one that is over, and is not the last answer. The root is above spans whose parents are missing.

**Left.** The spans don't say which of them are turns, and where in doubt a repeat is dropped. So a message that a session's own span has as its input is shown once, however often its turns have it. So is an equal answer of two inner agents that got one message.
Two spans of one name that answer one message in turn still count as two turns, though they may be retries.

**Why no rule mends that.** A session whose turns repeat its input has the very spans of a run that retries a function: a root with the question, and children of one name that answer it in turn. The tests have both, with opposite transcripts.
Likewise, two agents with equal answers have the spans of two shards with one result.

**Tests.** `plain_functions_inside_a_run_invent_no_messages` in `crates/tidewrack/tests/contract/transcripts.rs`. `a_turn_may_repeat_the_input_of_its_session` and `a_retry_is_no_turn` there are expected to fail.

# Bug 632: a transcript invented messages under a root that has none

A model tester found it. Under an HTTP request's span, a function that returned the question was shown as an answer, and one that got the answer as the user.

**Cause.** The rules of [bug 607](bug-607-transcript-invents-messages.md) held only inside a span with messages. Any other span was a turn.

**Fix** (`transcript/history.rs`). A span with a parent starts no turn if it gets the last answer and gives nothing else, unless one of its name has had a turn. An answer that equals its question is dropped if a model is asked that question next.

**Not chosen.** Dropping each such answer would hide an agent's "Hi" to a user's "Hi". So without a model's span it stays, as one of the doubts of bug 607.

**Test.** `plain_functions_under_a_root_without_messages_invent_none` in `crates/tidewrack/tests/contract/transcripts.rs`.

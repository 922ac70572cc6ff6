# Bug 352: a transcript dropped what was not a repeat

A model tester found it. `rm -rf / tmp/build` ran, and only the `rm -rf /tmp/build` that was asked for was shown. A user's second "yes" was missing.

**Cause.** Spaces and quotes were stripped before texts were compared, inside strings too. And a message was new only if one input had it more often than the whole transcript, which fails if inputs lack the history.

**Fix.** Arguments and results are compared by their tokens if they are JSON or Python's notation, and all else as it is (`transcript/gist.rs`). What follows an answer that nothing has followed yet is new, and so is the end of an input
that has no answer in it, unless it was just shown and no call has answered it (`transcript/shown.rs`). Log records of one call make one input.

**Cost.** A question that goes to two models in turn is shown twice.

**Test.** `a_transcript_invents_nothing_and_hides_nothing` in `crates/tidewrack/tests/contract/conversations.rs`, and `each_run_of_a_tool_is_there_once_and_as_it_was` in `crates/tidewrack/tests/contract/transcripts.rs`.

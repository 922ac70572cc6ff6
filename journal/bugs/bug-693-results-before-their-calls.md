# Bug 693: a transcript of Strands had results before their calls, and twice

A model tester found it with the real SDK and the latest GenAI conventions.

**Cause.** Strands adds its tools' results to the cycle's span as a second `gen_ai.input.messages`. If that was the fuller one, it was shown at the span's start.

**Fix** (`transcript/sides.rs`). On such a span, a second input with nothing but results is the output. So a result that no other span has is still shown.

**Test.** `the_results_of_a_cycle_of_strands_follow_their_calls` in `crates/tidewrack/tests/contract/transcripts.rs`.

# Bug 608: a transcript repeated the input of calls side by side

A model tester found it in the fix of bug 574, before any release. Three calls got one payment's result at once, and it was shown three times.

**Cause.** That fix took any input that goes on from an answer for new, even if the call beside it had the very same one.

**Fix** (`transcript/history.rs`). A call repeats the input of one beside it if the two are equal. The payments of bug 574 have different histories.

**Cost.** Equal results side by side are one if neither their tools' spans nor any history tell them apart, as in 0.3.0.

**Test.** `the_input_of_calls_side_by_side_is_there_once` in `crates/tidewrack/tests/contract/transcripts.rs`.
`equal_results_side_by_side_are_both_there_without_a_history` there shows what is left, and is expected to fail.

# Bug 525: a streamed call counted twice

A model tester found it. pydantic-ai's `run_stream` beside Logfire's `instrument_openai` counted under two models.

**Cause.** Only an empty parent was taken for a repeat, not an empty child.

**Fix.** One empty child that did not fail, with the model of a parent that has a response's id, repeats it.

**Cost.** None known.

**Test.** "a stream" in `calls_are_paired_one_to_one_and_a_doubt_is_told` in `crates/tidewrack/tests/contract/calls.rs`.

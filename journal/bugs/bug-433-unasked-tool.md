# Bug 433: a transcript dropped a tool's second run

A model tester found it. A run without arguments that no model asked for had no entry. An error of 3 MB had a size of 2 MiB.

**Cause.** A request was noted under its arguments and under its name, and a run with arguments used up only the first. The error was cut before it was measured.

**Fix.** A run uses up both. An entry is made from the whole message.

**Cost.** None.

**Test.** `each_run_of_a_tool_is_there_once_and_as_it_was` in `crates/tidewrack/tests/contract/transcripts.rs`, and `refusals_retries_steps_and_long_errors_are_told_truly` in `crates/tidewrack/tests/contract/transcripts.rs`.

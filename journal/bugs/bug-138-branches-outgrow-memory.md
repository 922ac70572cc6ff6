# Bug 138: Hundreds of `@tool` branches got a 400 for memory

Found by a model tester. Its script was lost, and the case was made again.

## How it showed

200 branches of two `@tool` words each, on 4 MB of answers, got "one step of this takes 410 MiB", with no advice.

## Cause

All leaves of a query made their checks together, and each held its own copy of the spans that it read.

## Fix

When memory runs out, an eighth as many leaves go together, down to one (`index/src/search/verify.rs`). The 400 that remains says what to change.

## Cost

More rounds of reads for a search that is short of memory.

## Test

`hundreds_of_branches_on_tool_calls_are_answered` in `faults/test_long_searches.py`, and `spans_and_branches_that_do_not_fit_in_memory_together_are_read_in_turn` in the index.

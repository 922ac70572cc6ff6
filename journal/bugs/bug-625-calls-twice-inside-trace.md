# Bug 625: a `@call` inside `TRACE` counted twice, whatever the time range

A model tester found it. 20 runs that each paid once all matched `TRACE(@call.tool:=pay THEN @call.tool:=pay)`, with no hint, once 60,000 other calls had followed.

**Cause.** For a `TRACE`, all the team's calls were compared, newest first, until the limit. Neither the range nor the condition narrowed them.

**Fix** (`read/repeats/mod.rs`). Only calls that may meet the condition are compared, in the traces of the spans that may match. If those are over 50,000 in over 2,000 traces, the calls of the search's range go first.

**Cost.** One more search by trace, in a team whose calls may have pairs.

**Test.** `calls_inside_a_trace_count_once_however_many_other_traces_follow` in `crates/tidewrack/tests/contract/calls.rs`.

# Bug 609: a count of many paired tools got a 400

A model tester found it in the fix of bug 570, before any release. On nodes of 1 GiB, a count among 100,000 calls through MCP was told to ask for fewer hits. It had asked for none.

**Cause.** Up to 50,000 calls were compared at once, which alone took nearly all of a search's memory. Since that fix, earlier verdicts came on top.

**Fix** (`cluster/src/read/repeats/mod.rs`). No more are compared at once than fit beside those verdicts. Others are split by trace or time, or get the hint.

**Test.** `a_count_of_many_paired_tools_is_not_refused_for_their_memory` in `crates/tidewrack/tests/contract/calls.rs`.

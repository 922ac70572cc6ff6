# Bug 29: one pattern took a node of 1 GiB to 3 GiB

**Found by** a model tester. `REGEX("\b\w{160}(\s)(\s)…\b")`, with 1,500 groups, on one span of 2 KB with a letter outside ASCII.

**Cause.** The pattern was compiled with its capture groups, which no search uses. At a `\b` beside such a letter the `regex` crate falls back to its
PikeVM, whose tables are states × groups. They were made in one step, and reserved nowhere.

**Fix.** Patterns are compiled without groups (`spans/src/query/pattern/program.rs`), and run by an automaton that forgets its states at 4 MiB and reports
its memory after each slice, which the search claims. The node that takes the request charges what it has compiled. [Bug 30](bug-30-pattern-steps.md) has the rest.

**What is left.** On another node, a compiled pattern is claimed only by the step that compiles it. After that step it is covered by the count of
each request's heap alone.

**Tests.** `contract`: `steps::groups_in_a_pattern_take_no_memory`, which got a 400 for memory before. `spans/tests/patterns.rs` bounds the memory of each run.

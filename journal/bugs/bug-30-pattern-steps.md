# Bug 30: compiling or running a pattern was one step

**Found by** two model testers. `(?i)` and 2,000 times `[\s\S]` took half a minute to parse, outside the deadline, and nine such
searches stopped all counts and seals. `\b\w+\b.{0,100}\b[A-Z0-9]{20}\b` on a span of 20 MB got a 503 at 4.7 s, for ever, while its thread ran on.

**Cause.** Nothing bounded the parse, which was done up to six times, and `Regex::is_match` can't pause. Deadlines, fairness and cancelling all act
between steps.

**Fix** (`spans/src/query/pattern/`).
- `classes.rs` builds each class in time that follows its ranges, not its width, and limits the ranges of a query. Under `(?i)` only a class's innermost
  parts get their other cases, from a table of 3,000 pairs. A node parses a pattern once, on the pool and inside the deadline.
- Each automaton is compiled in a step of its own, within the `regex` crate's limit of 10 MiB.
- `automaton.rs` is a lazy DFA over the NFA of `regex-automata`. It runs half a millisecond at a time. Its transitions depend on which assertions hold,
  so `\b` needs no second engine.
- `matcher.rs` skips to the pattern's literal, leaves out context that can't decide whether there is a match, and scans from the other end too when a
  scan is dear. That replaces the crate's searches for suffixes and inner literals, without which patterns that were quick would have taken minutes.
- Tests of values are futures (`tester.rs`), so a search pauses inside a value, for matching and for snippets.

**Rejected.** The lazy DFA of `regex-automata` gives up at a Unicode `\b` beside other text than ASCII, and its PikeVM can't be resumed. Windows with an
overlap work only for patterns of bounded length, and one window of `.{0,2000}` still takes a second.

**Wrong guess.** The first test of a slow search was answered at once by the old code, because its texts were shorter than any match. The matcher lacked that check, and has it now.

**The first fix caused a bug**, which a model tester found. It left folding to `regex-syntax`, charged each class its width, and spared only those
with every cased letter. So `(?i)` with `[\W_]*` between 35 letters, the usual pattern for a disguised injection, got a 400 where `9941ae1` answered. The library
can't be given a finished class, so `syntax.rs` now puts the tree together itself and has the library translate the other leaves. The limit on wide classes is gone.

**Cost.** A new limit: a query with more than about 3,500 classes as large as `\w` gets a 400. One pattern could compile only about 200 of them in a row before. There is no SIMD search for sets of
literals, and states are learnt again for each source, so a cheap pattern may read text more slowly than before: [up to 56% longer](../cost-of-correctness.md#patterns-tool-calls-and-paging) in the cases that were timed.
Decoding one value, and trying one phrase on it, are still one step each, linear in the value.

**Tests.** `spans/tests/patterns.rs` compares matches with the `regex` crate's for random patterns, and bounds slices. Its
`ignoring_case_adds_nothing_to_what_a_class_is_charged` failed with the first fix. `classes.rs` compares every character's cases, and random classes, with the library's. `contract`:
`steps::ordinary_patterns_are_answered_on_a_span_of_20_mb` and `steps::a_pattern_that_is_dear_to_compile_is_answered_or_refused_for_good`.

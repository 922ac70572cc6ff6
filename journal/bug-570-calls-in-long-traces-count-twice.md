# Bug 570: a few calls counted twice if their traces were long

A model tester found it. 20 payments through MCP had 40 hits and no hint, since each run had 3,000 other tools.

**Cause.** All calls of the hits' traces were read at once, newest first, and the limit of 50,000 was spent before the hits came. The hint needed a pair to have been found. A count also judged calls that failed its conditions on `@call`.

**Fix** (`cluster/src/read/repeats/mod.rs`). Where those calls are over 50,000, only the hits' tools are read, and then fewer traces or less time at once. The limit of a count applies to its matches. A reading that is cut always gives the hint.

**Cost.** A page or a count may read up to 500,000 spans for this, where it stopped at 50,000. One whose first 8,000 are not all makes one more count.
Among 200 runs at once, each with 2,000 calls that have response ids and no pairs, a count took 7.5 s of CPU in place of 0.8, and a table of 50,000 rows 33 s in place of 4.6. Of six such counts at once, five got a 429, where three had been answered.

**Left.** Past 500,000, or with over 50,000 calls in one trace that no name or time sets apart, calls may count twice, with the hint. Bug 358 stays open.

**Tests.** `a_tool_counts_once_however_many_others_its_run_has` and `calls_count_once_however_many_others_their_runs_have` in `crates/tidewrack/tests/contract/calls.rs`.

# Bug 570: a few calls counted twice if their traces were long

A model tester found it. 20 payments through MCP had 40 hits and no hint, since each run had 3,000 other tools.

**Cause.** All calls of the hits' traces were read at once, newest first, and the limit of 50,000 was spent before the hits came. The hint needed a pair to have been found. A count also judged calls that failed its conditions on `@call`.

**Fix** (`cluster/src/read/repeats/mod.rs`). Where those calls are over 50,000, only the hits' tools are read, and then fewer traces or less time at once. The limit of a count applies to its matches. A reading that is cut always gives the hint.

**Cost.** A page or a count may read up to 500,000 spans for this, where it stopped at 50,000. One whose first 8,000 are not all makes one more count.

**A regression, and its fix** (`repeats/alone.rs`). That also read all those calls where none had a pair. So where they are too many, the spans that overlap a hit are read first, and those above an MCP server's. Only hits that one of them could pair with go on to the wide reading. This step is left out if it would read over a third as much.

| Seconds of CPU, among 200 runs at once of 2,000 calls with ids and no pairs | With the regression (release build) | Now (debug build) |
|---|---|---|
| A count | 5.2 | 0.6 |
| A page of 200 with `call.model` | 3.9 | 0.3 |
| A page of 10,000 | 3.8 | 0.8 |
| A page of 600 from three times | 5.5 | 1.2 |

Of six such counts at once, four got a 429. Now none did in one run, and four in another.

**Replaced.** Since format 7 [sources judge their own calls](../repeats.md), and both readings are gone.

**Tests.** `a_tool_counts_once_however_many_others_its_run_has`, `calls_count_once_however_many_others_their_runs_have` and `calls_without_pairs_are_judged_without_the_rest_of_their_run` in `crates/tidewrack/tests/contract/calls.rs`.
`a_tool_counts_once_however_many_of_its_name_its_run_has` is there too.

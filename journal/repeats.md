# A call counts once at any size

Up to 0.4.0 a coordinator read up to 50,000 calls as hits to find those that two spans record, and sampled beyond that. Sums were wrong at scale (bugs [358](bugs/bug-358-calls-recorded-twice.md), [570](bugs/bug-570-calls-in-long-traces-count-twice.md), [698](bugs/bug-698-pair-of-requests.md)).

| Step | Where |
|---|---|
| One search asks whether any span could be one of a pair. If not, that is all | `CallRecord::suspects` |
| Each source judges its own calls from its columns, and sends one summary for each trace: its calls' range of time, and whether it has repeats or doubts | `index/src/search/repeats.rs` |
| Where two sources' summaries of a trace meet, the coordinator reads those calls, judges them by the same rules, and notes where a source alone is wrong | `cluster/src/read/repeats/across.rs` |
| The search runs with `Traces::Repeats`, which each source resolves, and those corrections | `cluster/src/read/repeats/mod.rs` |

| Not chosen | Why |
|---|---|
| A bit for each repeat, set at seals and merges | It is wrong once its partner is replaced, deleted or expired, or is newer than the search's snapshot. Older segments and tails need the search's way in any case, and a change of the rules would need every segment rewritten |
| Send every call to the coordinator | That was the cost, at 15 µs each |

**Cost.** A team with such spans pays for judging them at each search: 19 CPU-ms for the summaries of 3.9 GB of real traces. Sources without a sheet read the fields as text. A stored bit could be added as a cache, for segments without dead rows.

**Limits.** Each gives a hint.

- Corrections must fit a search's share of memory, at 40 bytes each. Only pairs whose spans lie in different sources need one.
- One source judges up to 100,000 calls of one trace that overlap in a chain.
- The coordinator judges as many calls of one trace as fit its memory. Of a longer run's tools it keeps only the spans of MCP and their parents, which it lists in a pass of their own.
- A cluster of format 6 can't ask its sources, so it reads the calls as hits (`by_reading.rs`): 50,000 at once, and 500,000 for a search. It no longer samples, so a team with more calls than that, and with ids, gets the hint though it has no pairs.

# The read path in layers

## The problem

A model's review of 0.4.0 found 22 of the 43 modules of `read` in one circle of imports. Three things closed it.

- `Snapshot` had 22 fields and 83 methods. It said what is visible, but it also routed calls, kept statistics, retried, and held a search that had begun.
- The messages lived with the searcher, so all that sent one imported all that served one.
- One `Search` asked for pages and for counts. Five functions each guessed again which was meant, and they did not agree.

So a new way to count would have touched a dozen `match` statements in six files.

## What was done

`read` now has twelve modules, each of which uses only those below it. Its `mod.rs` lists them.

| Cut | What it parts |
|---|---|
| `Snapshot` and `Attempt` | What is visible, with no lock and no I/O, from the request that reads it and plans again |
| `wire/` from `serve/` and `scatter/` | The messages from their two ends |
| The page that has begun is passed to its plan | `Snapshot` from the planner |
| `Scan::run` no longer looks for annotations | Scans from notes, which are built on them |

An *operator* says what it costs, does its work on one source, and gives its reply a type (`wire/operators/`). There are eight. Its one `Cost` replaces the five guesses.
Owners, hedges, failover, memory and [the keeping of results](work-done-once.md) are written over that trait.

## Options

| | Why not |
|---|---|
| A message and a reply type for each operator | It needs a new format. So operators share one reply, and `Count` travels under the number of `Page`. A test compares the bytes with those of 0.4.0's declaration |
| A trait that is generic all the way down | The scatter and the searcher would be compiled once for each operator, in a crate whose build is already the longest. A trait object costs one allocation for each source |
| A tree of plan nodes, built from the request and then run | `TRACE` and annotations choose their next step from the last one's answer, so the tree would be one node with today's code in it |

## Showing that nothing changed

The simulation's digest of its messages was the same before and after, for seeds 0 and 1, as were its simulated time and its counts. Only those two were compared, since the machine was short of CPU.
The cuts landed together, since each build took a quarter of an hour.

## What is left

- An operator with a new kind of result still adds a member to the shared reply, which takes a new format.
- Upper modules add methods to `Attempt`, and `tests/layers.rs` sees only imports. It would miss a call that goes up through such a method.
- `keys/matches.rs` and `keys/notes/` use each other, since a condition on a note may hold a `TRACE` and the reverse.

# Bug 28: One phrase search froze two or three nodes

Found by two model testers.

## How it showed

A search for thirty zeros and `end`, in a sealed span of 18 MB, silenced two or three nodes of three for 4-9 s. A near miss of a repeated log line
ran for 60 s on a segment of 17 KB, and was refused.

## Cause

Candidates were checked in rounds of a fixed size, and each round went through all earlier ones again to skip them. That happened in a callback, which
can't pause. A plain search runs on the event loop, so the node fell silent, and the search was passed on to the next.

## Fix

- Recipes are brought into memory in groups, and each owner keeps its place in its own (`index/src/search/verify.rs`, `round.rs`, `recipes.rs`).
  A round is bounded in memory, over all owners and leaves. The work between rounds pauses by what it has done.
- A segment turns a block's terms into numbers once, so a check of a thousand tokens is one comparison of slices.
- Other steps that had no bound now pause or give up: the long lists of a prefix, the holders of a tail, paths through thousands of blank pieces,
  scans of a tail's direct search in which every position is a lead, and hundreds of comparisons or checks that were joined in one step.
- A prefix or comparison keeps only the positions that the rows in scope can hold, so filters lower its memory.
- What still takes one step, such as a token of megabytes, is claimed first. A search that holds over 16 MiB starts again on the pool (`cluster/src/base/objects.rs`).
- Work that is asked of a second node stays off the event loop, there and on every node that gets a part of it (`Work::repeated`).

Scanning the whole value with Knuth-Morris-Pratt was considered. It would read again the text that owners share, and be one more path that must agree.

The first check of linearity covered all searches, and failed for two that are a product: a prefix after a word costs its candidates times its long lists,
and an `OR` of fields has more to do as more of them exist. Both pause. The check now covers one phrase or one text.

## Cost

The log line's search takes 1.2 s in a debug build. A batch of unsure spans with over 260,000 runs has its recipes read twice, and takes a round of
reads for each group. A page that holds over 16 MiB repeats its first steps. Hedges, and searches that pass over a doubtful node, wake two threads for each step.

## Test

`limits` has eight more shapes, and asks every shape for stretches and near misses of its own text, as pages and as counts. Steps must be short, and grow no faster than
the spans. Before the fix, `zeros` took one step of 3 s. The others are `work_that_is_repeated_keeps_off_the_event_loop_on_every_node` in `engine`,
`a_search_leaves_the_event_loop_before_it_works_on_much_memory` in `cluster`, and `a_comparison_holds_only_the_positions_that_its_filters_leave_in_reach` in `index`.

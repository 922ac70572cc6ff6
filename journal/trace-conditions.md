# Conditions on the trace, and the other questions of investigators

`AND` wants its parts in one span. On 4.5 GB of real traces, "runs that saw this injection and then sent money" therefore gave 0, and
finding its 1,074 answers took 199 MCP calls. A trace lies in any number of tails and segments, so no source can answer alone.

Figures are the CPU of all nodes, from `stats`, with warm caches: three nodes of 2 GiB on a 32-core machine under a load of 45 to 100.
"A million traces" have two tiny spans each. [earlier-runs.md](earlier-runs.md#investigators-questions) has generated agent traces.

## The coordinator puts traces in the place of `TRACE(...)`

A source then sees one more kind of leaf, a set of traces, which it turns into rows through its table of traces. Nothing stored changed.
The question was how to get the set.

| On a million traces | list the condition's traces in full | start from the rarest side |
|---|---|---|
| common, in the 1,000 traces of a rare word | the same | 76 ms |
| a rare word, in half of all traces | 185 ms for the list alone | 99 ms |
| both common, the newest 20 | 1,266 ms | 9 ms |
| both common, counted | 1,128 ms | the same |

The 1,266 ms are those of a page whose matches are all old, for which the shortcut fails and the list is made after all.

- **The rarest side is found by a race.** Each side is asked for its first 64 traces, then 4,096. A common side fills such a page from
  its newest segment, and a rare one is complete when it ends short, so its answer is the set itself. The others are dropped then.
  Estimates from directories were the alternative, but those say which segments hold a key and not how often.
- **A page of two common sides** is looked for among the first traces of the rest. It is right if it ends no later than the last of
  those traces' first matches.
- **Sets that don't fit are made in parts**, by ranges of trace ids, with the pages of keys that counts by trace already had. A part
  holds about 600,000 traces at 2 GiB. Of the million, a condition that half meet takes one part and 1,128 ms, and one that all meet takes two
  and 1,975 ms. Each part then searched both sides again; [scans.md](scans.md) has how they are found now. Each other node is sent a copy, so parts are smaller in larger clusters.

Not built: a filter of traces in place of the set, which is not exact, and is wrong under `NOT`; and shuffling matches among nodes by
trace, which would keep the last case linear but needs searchers to hold state.

The hint for an `AND` that finds nothing is a second search. So it is made only when asked for, which people's clients do and a burst doesn't.

## A prefix and a comparison are one range of terms

Terms are sorted, and so are the keys of numbers. The range's short lists are merged in memory before planning, and its long ones are read
only where a wave needs them. The result is one more list, so phrases, fields and snippets needed nothing new. An `OR` of the terms
would have had a bitmap for each, and a range can have millions. Terms keep only 15 bytes of a long token, so a longer prefix reads those
tokens' text. Directories hold hashes, so a lone prefix is looked up in every segment.

## Counts and sums follow recipes

Reading each match whole would cost as much as its conversation. A recipe says where a field's values are, and most are shared. The first
version read those pieces, which looked small. But a segment's numbers lie in all its text blocks: summing one field of 5 GB read 165 MB
and took 595 ms. Their terms lie together, and the same sum takes 107 ms from those. Distinct texts still cost a block each:
58 MB for 1,802 error messages.

Sums are kept as integers, doubles too, and rounded once. Adding doubles as they come would give another answer after each merge.

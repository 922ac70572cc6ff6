# What must be cached

## The problem

With caches of a tenth of what is stored, a search of real traces took five rounds of reads at the median, and the p99 was 800 ms, against
Quickwit's 620. The tables that turn a position into a hit were a quarter of what those traces store, so they did not fit, and each that is
missing costs a round: postings, holders, rows, recipes, text. Generated traces' tables are 0.33% of the input, which at 400 TB is more than
the disks of 100 nodes cache.

## The options

**Smaller tables** can't be enough. A row has 32 bytes of ids and digest that don't compress, and rows alone would fill that cache.

**Text blocks that carry their owners' rows** would make it two rounds. But a system prompt is held by every span, and each row would be stored
once for each block that it uses.

**Reading them all at once** is what we built. Rows, recipes and text were read in turn only because each named the next. The postings already say
where the text is. A column of each row's recipe, 0.004% of the input, says where that is. So when the rows of a page are not cached, one round
reads all three (`segment/ahead.rs`).

| searches of 200 that take 2, 3, 4, 5, 6, 7 rounds; 3.3 GB of real traces in one segment | common phrase | rare phrase | passage |
|---|---|---|---|
| 0.1.0, all tables cached | 200 | 200 | 92, 67, 41 |
| 0.1.0, the footer alone (its cold rounds, less one) | 0, 0, 95, 105 | 0, 0, 39, 153, 7, 1 | 0, 0, 0, 92, 62, 10, and 36 take 8 |
| **now, the holders and that column** | 198, 2 | 167, 33 | 103, 81, 3, 0, 10, 3 |

- We first meant to read ahead into the node's cache. By arithmetic, a cache of a few MB turns over in about 50 ms under a burst, which is less than a round. So
  the operation keeps the blocks itself, and makes the snippets before it ends. That also saves the coordinator's second call.
- It is done only on a miss. Otherwise every segment of a wave would read text for hits that don't make the page.
- Rows and recipes are still prefetched while tables fill under half of a cache, because trace reads, filters and histograms need them.

**The holders are compressed** now, as they are most of what is left. On blocks of 2 KB:

| | real | generated | µs a block |
|---|---|---|---|
| LZ4 | 0.49 | 0.74 | 1.2 |
| **zstd, level -1** | 0.44 | 0.68 | 2.5 |
| zstd, level 1 | 0.37 | 0.58 | 6.4 |

That about doubles the CPU of a count that has no set. What must be cached is now 0.11% of the input for both kinds of traces, from 0.33% and
0.56%. The goal was 0.05%. With that little a page takes one round more, for the holders.

## Footers

Every operation copied its segment's footer out of the page cache: 1.5 MB in 180 locked steps. A footer in two levels would read less when cold,
but adds a round then, and makes every use of an index a possible wait. So the cache keeps a long footer in one piece, which operations share.
Such footers take at most half of it, and one gives way only after 10 s unused, so a count over more segments than fit keeps those that it has.

A cold count still reads 1.5 MB for each segment, which is 150 MB for each TB. Two levels are the cure for that.

## Passages in boilerplate

A passage whose rarest words are in a system prompt has thousands of unsure rows. The search used to read that text first, then often plan again
with stronger guards, and only then read rows. Tracing the rounds showed that most of those passages were boilerplate from end to end, and the
first rows all matched. Trying them first took the mean from 3.4 rounds to 2.7, and those with five or more from 44 in 200 to 13. Those 13 now
take a round more than before.

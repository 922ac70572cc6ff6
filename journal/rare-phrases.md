# Rare phrases of common words

## The problem

In release 0.1.0 a rare phrase cost four times the bytes and CPU for ten times the data, and a phrase of 7-12 words six times
([growth.md](growth.md)). Two things multiply. A segment of 10 GB holds nearly every triple of common words, so the directory passed it in
vain. And a visit read the lists of pairs, which are long: 1.1 MB for a phrase that matches a few spans or none.

The figures are from `crates/index/examples/replay.rs`, on one segment of 10 GB of generated input (200,000 spans, 278 million positions) and
200 of the burst's searches of each kind. Requests and bytes are exact, and are counted before the engine rounds them to pages and joins
neighbours. The machine had a load of 40-90, so CPU times are rough.

## Fewer visits

On paper there were three candidates, and we built two. The table takes 600 rare phrases from another team's text, of which 322 match nothing
here, and counts those that a filter still passes (`experiments/stretches`).

| | filter, of the input | of 322, passed in vain | what a vain visit must read |
|---|---|---|---|
| runs of up to four words, as in 0.1.0 | 1.35% | 104 | the whole lists |
| a column for each 40 MB of text, 45 in all | 3.5%, with the long runs that these columns also had | 91 | a fifth of the lists: 797 columns in all |
| **also runs of 4-6 words that are all common** | 1.98% | **1** | the whole lists |

- **Columns for stretches lost.** We expected a stretch to be too small to hold all of a phrase's keys by chance. Each is, but with 45 tries
  one nearly always does: the segment was visited almost as often, and only the bytes fell. It also stores every common key 45 times.
- **Positions sorted by the words that follow**, across many segments, were not built. An entry takes 4-5 bytes, and the generator has a
  position for each 36 bytes of input. That is 11-14% of the input, as much as all else together. It would also have to be merged across
  segments, and loses the order of time that lets a page stop early.
- **Long runs for all words** would be some 400 million more keys in such a segment. Only common words need them.

The difficulty with keys for common words alone is that a query can't know which words a segment counts as common. So the filter says: it has
one more section, of the *classes* of its common words. A class is 16 bits of a word's hash, and it is stored whole, so that answer is never
wrong. A column passes if it lists the run, or if it lacks one of the classes. The builder tests the same classes, so a rare word that shares
one merely gets long runs too. A segment has as many common words as the cube root of its tokens, and at most 512.

We meant to drop the runs of four of all words in exchange. They stayed: a phrase with one word of rank 600 would have only triples left, and
those are everywhere too.

A run of six that crosses a seam needs five tokens of context, so a piece's context grew from three ([seams.md](seams.md)). Text, lists and
tables together grew by less than 0.1% of the input for that. In return a phrase of up to six words is now exact from its lists alone.

## Cheaper visits

| newest 20 of a rare phrase, tables cached | requests | KB, mean / p99 | CPU ms | terms, of the input |
|---|---|---|---|---|
| pairs of 32 x 256 words, as in 0.1.0 | 9 | 1,185 / 4,920 | 1.1 | about 6.0% |
| also triples of the 255 commonest | 7 | 288 / 3,352 | 0.44 | 7.4% |
| **the same, with the two fixes below** | 7 | 232 / 3,352 | 0.45 | 7.3% |

A merge already kept a list for each pair in memory. Each entry now has one more byte, the rank of the word before, and the list is split by
that when it is written. A phrase takes the cheapest set of lists that covers it, counting 16,000 positions for each request. Taking the
shortest list for each word, as before, would read four overlapping triples for six words where two do.

Listing the costliest searches showed two faults that 0.1.0 had too:

- **`or` had no pairs.** Words found their rank through a table of 16,384 slots, and of two in one slot the rarer lost. Among 255 words about
  two do. The table's multiplier is now varied until none collide.
- **Numbers took ranks**, from the dates and counters of logs, and pushed words such as `count` and `end` out. They no longer get any.

On real traces (3.3 GB in one segment of 16 million positions) the same search fell from 735 KB to 217. That segment was below the old
threshold of 32 million positions, which is now 8 million.

## What is left

The p99 hardly moved. It is a word just past rank 255 beside a very common one, as in `soti ulal jaer we`: the rarer word leaves thousands of
candidates, so the whole list of `we` is read. Pairs of the 32 commonest words with every other word would end that. By arithmetic they cost
0.6 bytes a position, a further eighth of all that is stored. Splitting every frequent word's list by the word before, in place of the list,
would cost about what pairs do now. But a merge would have to hold 1.4 bytes a position to redo the split, and a single word would need
another way to its snippets. That is the design to try next.

## The price

| one merge of 10 GB | 0.1.0 | now |
|---|---|---|
| stored, of the input | 13.9% | 17.6%: triples 1.3, [sets](counts.md) 1.5, long runs 0.6, [the second reading](second-reading.md) 0.3 |
| CPU-seconds (indexing and sealing take 37) | 48 | 58-88 over eight runs |
| least memory | under 608 MB | 895 MB |

So it is a quarter more stored where the goal allowed a fifth. Upkeep's share of a large node's memory rose to match.

# Postings for frequent pairs

Large segments have since gained triples ([rare-phrases.md](rare-phrases.md)), and lists for all pairs of the 255 words ([counts.md](counts.md)).

## The problem

A rare phrase of common words has no rare word to lead with. On segments of 4-11 GB of input it read several lists of
millions of positions, 4-7 MB, to find a handful of matches. That one cost had two effects. The burst's top-20 p99 there was
509-532 ms for a goal of 500. And on 100 machines the searches a second stopped growing, because the store machine that held
the hottest segment sent 400 MB/s ([scaling.md](scaling.md)).

The known cure is a list for each pair of frequent words, as in Lucene's common grams. We built that once for all pairs of 256
words (`experiments/pairs/pairs.patch`) and left it out: a tenth of the bytes, but 13% more stored for every merged segment, and
memory that grew without a bound. The question this time was which pairs buy the most for their bytes.

## Measured

One segment of 5 GB of generated input, and 200 searches of each kind, replayed with the tables cached
(`crates/index/examples/replay.rs`). Bytes are exact, and include the text for snippets. A pair is one of the
*heavy* commonest words, next to one of a larger set. The burst draws its rare phrases from 200 common words, which flatters any
set of 256, so we added *any phrase*: 3-8 tokens from anywhere in a passage, whatever their words.

| heavy x set | stored, more than without | rare phrase: KB, mean / p99 | in three rounds | any phrase: KB |
|---|---|---|---|---|
| no pairs | (12.89% of the input) | 4,418 / 10,441 | 58% | 1,699 |
| 32 x 1,024, only the sparse pairs | 4.3% | 3,409 / 10,441 | 39% | 1,107 |
| 128 x 512, only the sparse pairs | 4.3% | 3,177 / 10,441 | 31% | 1,143 |
| 16 x 1,024, heavy word first only | 5.3% | 1,601 / 4,507 | 19% | 992 |
| 32 x 256, heavy word first only | 6.0% | 1,104 / 4,566 | 8% | 993 |
| 8 x 1,024 | 6.0% | 1,745 / 5,696 | 21% | 952 |
| 16 x 256 | 6.6% | 987 / 3,802 | 7% | 943 |
| **32 x 256 (kept)** | 8.6% | 616 / 2,088 | 3% | 810 |
| 32 x 1,024 | 12.3% | 594 / 2,003 | 3% | 620 |
| 64 x 1,024 | 15.7% | 407 / 1,627 | 1% | 440 |

**The wrong guess was that a rare phrase has rare pairs.** The first design kept, within a budget, the pairs that are short
beside their commoner word (`experiments/pairs/sparse.patch`). Each of those spares megabytes for a few kilobytes. But a phrase is
rare by its combination, and its pairs are as common as pairs are in the text. One dense pair that was left out brings back
the list of `the`, so the p99 did not move at all. What works is to cover a few words completely. When the budget is full now,
the least common heavy word loses all its pairs.

Keeping only one side is a little cheaper for the mean, but a phrase that ends in a heavy word keeps its whole list, and the p99
doubles. The rest is a smooth curve, and we took the point where the rare phrase stops gaining.

Weighed and not built:

- **Splitting a word's list by its neighbour**, in place of adding lists. By arithmetic it costs a third as much. But a search
  for the word alone would have to join dozens of lists, could no longer read only their start, and each merge would have to
  undo the split.
- **Filters of hashed pairs for blocks of text.** They are about as large as coarse pair lists, and inexact, so a count would
  still read the words' lists and a page would need a further round.
- **Reading long lists only near candidates.** That was the first schedule ([segment-format.md](segment-format.md)). The
  candidates are in nearly every block.

## What it costs

| | without | with |
|---|---|---|
| CPU-seconds to merge those 5 GB (indexing and sealing took 16) | 11.5 | 12.4-14.1 |
| rare phrase: CPU ms, mean | 3.4 | 0.7 |
| a count of a common phrase: KB, CPU ms | 2,121, 6.9 | 293, 3.3 |
| real traces in one segment, with pairs forced: stored | 6.83% | 7.40% |
| their rare phrase: KB for a count, and for a page | 59, 144 | 19, 104 |

Only merges of 32 million tokens or more write pairs, which is about 1.1 GB of typical input. Below that the lists are no larger
than a page's text, as the real traces show: all 139 MB of them are 2.5 million tokens. So small teams pay nothing, and neither do
seals.

The lists wait in memory until the text has been written, in at most half a byte a token. That is part of what a merge
reserves, so a node's largest segment is somewhat smaller: with 8 GiB, 10.9 GB of input that made one segment now make two.

A passage still chooses its window by its words. With pairs counted it was drawn to boilerplate, and one or two passages in 200
took four or five rounds.

The footer names the words, which are chosen before a merge drops deleted traces. So it names only those that still have a
pair, or a deleted word would stay in the bucket.

## Then the rounds

In a cluster the bytes fell fourfold and the p99 by only a tenth. Latency follows rounds, and the slowest searches now
had five or six. A team's second large segment waited for the directory, which passes a large segment for nearly any phrase.
Searching it in vain used to cost megabytes, and is now cheap. So when the tails show that matches are rare, up to four large
segments were searched beside the directory read, until the [planner](planner.md) was rewritten.

| 20 GB on seven shared cores, one run each | top 20: p90 | p99 | KB a search | a rare phrase |
|---|---|---|---|---|
| before | 378 ms | 541 ms | 1,524 | 6,904 |
| pairs | 355 | 478 | 373 | 1,085 |
| **pairs, and large segments in the probe** | 297 | 441 | 372 | 1,087 |

On a machine of their own, three runs each, the p99 went from 514-543 ms to 399-442, and 12% more was stored: the lists, and
smaller segments. One team's ingest of 5 GB took about an eighth more CPU in two of three runs on a shared machine, and less in the
third. That is more than the merge alone explains, and the builds differed in other ways too.

## How we know that it is exact

A pair's list is a function of the position stream, so it is exact wherever words are. The delicate case is a pair that reaches
out of a phrase's window of four, where the stream may hold another value's word: it may rule a candidate out only for runs
that reach that far. `tests/index/grams.rs` and the random cases of `exact.rs` run with several budgets. Of four bugs planted
afterwards they caught two, and the third now has a case of its own. The fourth, not ending a pair at a piece without tokens,
changed no answer in any test.

## Long lists that remain

Most of the CPU for a word without pairs is decoding its list in order to test a few candidates. A frame's last position can be
summed in a third of the time that all take, so frames with no candidate are passed over.

# Postings for frequent pairs

## The problem

On segments of 4-11 GB of input the burst's top-20 p99 was 664 ms, for a goal of 500. Rare phrases of common words set it.
Such a phrase has no rare word to lead with, so it reads several lists of millions of positions to find a handful of
matches. A count of a common phrase reads the same lists. The known cure is a list for each pair of frequent words, as in
Lucene's common grams. We took it for the likely fix.

It was not needed for the p99. The time went into rounds, and reading the same lists in one round removed the miss
([segment-format.md](segment-format.md)). What was left to decide was whether pairs are worth their bytes.

## What was built

`experiments/pairs`. A merge takes the words with the longest lists in one of its inputs, collects the positions of their
pairs in the pass over the text that it makes anyway, and writes them after the other terms. The footer names the words. A
phrase reads a pair's list wherever there is one. Words keep their own lists, since a search for one needs it, so the pairs
come on top. Seals write none: their lists are short.

## Measured

One segment of 5 GB of generated input, and 200 of the burst's searches of each kind, replayed on one thread with the
tables cached. Bytes and rounds are exact. Times are thread CPU time on a shared machine. The two builds with pairs gave the
same answers as each other. Pairs were not run in a cluster, or on real traces.

| | **no pairs (kept)** | of 64 words | of 256 words |
|---|---|---|---|
| stored, with the filter, as a share of the input | 13.75% | 14.45% | 15.51% |
| CPU-seconds to merge | 11.3 | 12.2 | 13.5 |
| rare phrase: KB read, mean / p99 | 4,990 / 11,195 | 1,589 / 6,154 | 452 / 3,210 |
| rare phrase: CPU ms, mean / p99 | 3.6 / 15.0 | 1.7 / 9.1 | 0.6 / 4.3 |
| rare phrases that take three rounds, not two | 62% | 19% | 2% |
| common phrase: KB, CPU ms | 555, 1.0 | 507, 1.2 | 427, 0.9 |
| its count: KB, CPU ms | 2,340, 5.9 | 762, 3.4 | 192, 2.9 |
| passage: KB, CPU ms | 300, 0.4 | 294, 0.4 | 236, 0.4 |

Pairs do what they promise for rare phrases: a tenth of the bytes and a sixth of the CPU. They do less for counts than we
expected. The bytes fall twelvefold, but the CPU only halves, because each match must still be taken to the spans that hold
it.

## Why they stay out

- **They spend what is short to buy what is not.** They add 13% to the bytes stored and a fifth to each merge, for every
  team, whether it ever searches. Stored bytes and ingest's CPU are at or short of their goals. The burst meets its own,
  though narrowly: 473 ms on large segments.
- **The test flatters them.** Its rare phrases are drawn from a team's 200 commonest words, so 256 words cover every one. A
  phrase with one word outside the set keeps that word's list, and was cheap already.
- **A merge's memory would grow with its text**, since the lists are written last. Bounding that takes a spill, or pairs
  in the seal, where they would cost ingest more.

Pairs of 64 words are the fallback if the bytes read from the store ever become the limit: a third of the bytes for 5% more
stored.

## What was kept instead

Most of a rare phrase's CPU is decoding long lists in order to test a few candidates against them. A frame's last position
can be summed without the running total that makes the others, in a third of the time, so frames with no candidate are now
passed over. That took rare phrases from 4.0 to 3.3 ms, and changed no format.

# The segment format

A round of reads from the store costs about 90 ms, and a search has four, one of them the directory's. A count visits
3,000 small segments, or a few of 4 GB of input and more. The format has to serve both. Its byte layout is at the top of
each module in `crates/index/src/segment`.

Figures are from `crates/index/examples/measure.rs` (one thread, the store in memory) on a 32-core EPYC under a load of
45-110 from other builds. Sizes, rounds and requests are exact; times are thread CPU time and are noisy. Requests are
counted before the engine merges near ranges.

## Footer prefetch

Finding a term's positions classically takes four dependent reads: the footer's size, the footer, the dictionary, the
postings. Parquet, Vortex and Lance guess at a tail of 64-512 KiB to save the first. Quickwit keeps the footer's range
in its metastore and adds a cache of the dictionary's index, which leaves three rounds cold and two warm, and three
requests a term. We take that two steps further:

- The ledger's record has the footer's length, so there is no size read and no guess.
- **There is no dictionary.** Terms and their positions are one sorted sequence of blocks. A short list sits in its
  entry, and a long one is split into chunks of a block each. The footer indexes blocks by (term, first position), which
  gives lookup, an estimate of each list's length, and skipping. A term costs one request.
- The footer is columns of fixed width, searched in place. For 4 GB of input it is about 450 KB, and an absent term
  takes 13 µs beyond reading it. A second level would shrink that read, and add a round when cold.
- The tables that turn positions into hits lie before the footer, and with it form the **hot range** that searchers
  prefetch: 0.3% of typical input and 1.1% of real. Up to 96 KB, it is simply read with the footer.

## Dependent reads

With snippets, and without the directory's round. The 4 GB segment has 60 queries of each kind, drawn from its text.

| newest 20 | hot range cached: mean / most | nothing cached: most | requests | KB | median CPU |
|---|---|---|---|---|---|
| absent term | 1 / 1 | 2 | 1 | 15 | 13 µs |
| id | 2 / 2 | 6 | 3 | 51 | 0.2 ms |
| common word | 2 / 2 | 7 | 13 | 489 | 0.9 ms |
| common pair | 2 / 2 | 6 | 17 | 528 | 1.3 ms |
| four common words, rarely together | 2.2 / 3 | 7 | 10 | 2,694 | 2.3 ms |
| 8 tokens | 2.1 / 4 | 8 | 8 | 1,031 | 0.3 ms |
| passage of 100 tokens | 2.0 / 3 | 8 | 8 | 227 | 0.4 ms |
| id and common word | 2.4 / 3 | 9 | 8 | 367 | 5.9 ms |
| count of a common word | 1 / 1 | 4 | 1 | 667 | 7.2 ms |

So the usual search is postings, then text. Counting the commonest words costs about 1.8 CPU-seconds per TB of input.
In segments of about 600 KB a count takes 7-30 µs, in one round warm and two cold, and a search with snippets three.

The goal of five rounds from cold is met only by small segments. A large one reads footer, postings, holders, rows,
recipes and text in turn. Only the searcher's prefetch of the hot range shortens that. Reading 13 MB of tables beside
every search's postings would cost more when they are cached than it saves when they are not.

## From positions to spans

The plan was a table from each piece to the spans that hold it. A conversation of n turns would then take n² entries.
The **holders** table lists runs instead, in order of position, each with its owners. It is built from the recipes alone, so
a seal and a merge share that code. A resource is an owner of its own, and its matches are handed down through a column
of origins, so it is indexed once however many spans it has. Rows are in order of key, so a bitmap of rows is already
in the order of results.

## Stopping early

Text is laid out a trace at a time, newest first, and a merge keeps the newest copy of a piece. So the newest rows use
only the start of the stream, and each holders block says which rows it touches. A search with long lists takes a first
*wave* of rows, reads the lists only there, and goes on only if it lacks hits.

That does nothing for `oldest`, later pages or one trace, because shared pieces are scattered over all newer text. Those
searches read their rows' recipes to learn where to look. With a smaller first wave as well, the oldest 20 of a common
word went from 9 ms to 2.7. At first a search could take seven rounds, since each wave read short lists, then long
lists near the candidates, then text. Now a first wave reads everything at once, and one that can't fill the page is
not settled.

## Postings

We assumed that SIMD bit-packing would be the compact choice. On real traces it was larger than varints: words come in
bursts, and one large gap widens a whole frame. Bytes for the full frames of 128 positions, computed on the same lists:

| | real, 2.27M positions | typical, 15.8M |
|---|---|---|
| bit-packed at the largest width | 3.69 MB | 25.8 MB |
| varints | 2.96 | 24.1 |
| packed, exceptions by index | 2.91 | 22.6 |
| Rice codes | 2.80 | 21.5 |
| **packed, exceptions by mask** | 2.68 | 21.3 |
| exp-Golomb codes | 2.43 | 20.3 |

The mask keeps the low bits in SIMD lanes, and comes within a tenth of the best code, which must be read bit by bit.

A token over 32 bytes is indexed as its first 15 bytes and 128 bits of BLAKE3. Terms stay ordered for prefix search, and
a 20 MB token never enters a footer.

## Text blocks

| block, zstd level | real | typical | KB read for 20 snippets and their postings, typical |
|---|---|---|---|
| 16 KB, 1 | 4.09% | 6.86% | 374 |
| **48 KB, 1** | 3.36% | 6.47% | 590 |
| 48 KB, 3 | 3.23% | 6.26% | 577 |
| 128 KB, 1 | 2.86% | 6.26% | 794 |

Level 3 made a seal of typical traces a quarter slower. Larger blocks are the cheapest way to store less, but every
snippet decompresses one, and the burst asks for 12,000.

## What is stored

| share of input | text | terms | other tables | filter | all |
|---|---|---|---|---|---|
| real, 139 MB | 3.28% | 2.68% | 1.16% | 0.97% | 8.09% |
| typical, sealed at 40 MB of text | 6.67% | 5.41% | 0.34% | 3.19% | 15.61% |
| typical, merged to 1 GB | 6.44% | 5.09% | 0.32% | 2.51% | 14.36% |
| typical, merged to 4 GB | 6.38% | 4.96% | 0.34% | 1.94% | 13.62% |
| no repetition, 152 MB | 35.4% | 27.5% | 0.5% | 15.9% | 79.3% |

Spans with almost no text are the bad case: a million of 63 bytes each take 81 bytes each, mostly ids and a digest.

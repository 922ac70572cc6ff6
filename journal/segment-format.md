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

With snippets, and without the directory's round. `crates/index/examples/replay.rs` put 200 of the burst's searches of each
kind to a segment of 5 GB. The last three columns are means.

| newest 20 | hot range cached: mean / most | nothing cached: median / most | requests | KB | CPU |
|---|---|---|---|---|---|
| absent word | 1 / 1 | 2 / 2 | 1 | 15 | 20 µs |
| id | 2 / 2 | 5 / 6 | 4 | 79 | 0.13 ms |
| common phrase | 2 / 2 | 5 / 6 | 15 | 555 | 1.1 ms |
| rare phrase | 2.6 / 3 | 6 / 10 | 12 | 4,990 | 3.3 ms |
| passage | 2.0 / 3 | 6 / 9 | 7 | 300 | 0.4 ms |
| boolean | 2.1 / 4 | 5 / 13 | 16 | 707 | 2.2 ms |
| count of a common phrase | 1 / 1 | | 2 | 2,340 | 6.9 ms |

So the usual search is postings, then text. In segments of about 600 KB a count takes 7-30 µs, in one round warm and two
cold, and a search with snippets three.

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

## Rounds before bytes

The first schedule read a phrase's shortest lists, and then the long ones only near the candidates that were left. That is
the textbook way, and the design asked for it. On segments of 4-11 GB it gave rare phrases of common words a median of five
rounds and a p99 of 887 ms. Their shortest list leaves candidates in nearly every block of the others, so putting those off
saved a quarter of the bytes and cost up to four rounds. The rules now (`search/schedule.rs`):

- **All lists are read in one round**, unless a rare word leaves so few candidates that their text can be read instead.
  Snippets need that text anyway.
- **Reading is apart from sifting.** A window of 24 MB of lists is read at once, and sifted in parts of 2 MB of candidates.
  So the bound on candidates' memory no longer decides the number of rounds.
- **The lists are kept for settling** matches that cross pieces. A small cache had lost them by then, and they were read
  again.
- **A first wave is skipped when it can't fill the page.** The lengths of the lists say little about a phrase of three words,
  so the coordinator passes on how rare matches were in the tails and newer segments. Short lists are read at once and only
  looked up in waves, which costs no round.

A passage is found by its rarest four words, and those may lie in a system prompt that every span holds. Each such span was
then checked on its text. One passage that left the prompt only in its last third took 20 rounds and 135 MB. [passages.md](passages.md) has the remedy.

Postings for frequent pairs came later, and cut the bytes in the table above; see [pairs.md](pairs.md).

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
snippet decompresses one, and the burst asks for 12,000. So only text that compresses well gets them; see
[ingest-cost.md](ingest-cost.md), which also has what the sizes below have lost since.

## What is stored

| share of input | text | terms | other tables | filter | all |
|---|---|---|---|---|---|
| real, 139 MB | 3.28% | 2.68% | 1.16% | 0.97% | 8.09% |
| typical, sealed at 40 MB of text | 6.67% | 5.41% | 0.34% | 3.19% | 15.61% |
| typical, merged to 1 GB | 6.44% | 5.09% | 0.32% | 2.51% | 14.36% |
| typical, merged to 4 GB | 6.38% | 4.96% | 0.34% | 1.94% | 13.62% |
| no repetition, 152 MB | 35.4% | 27.5% | 0.5% | 15.9% | 79.3% |

Spans with almost no text are the bad case: a million of 63 bytes each take 81 bytes each, mostly ids and a digest.

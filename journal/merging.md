# Merging

A merge makes segments of 4 GB of input and more on nodes with little memory, reading from a store where each round
costs 90 ms. It must also drop what is deleted or replaced, and store once what its inputs each hold.

Figures are from `crates/index/examples/measure.rs` on generated typical traces: one thread's CPU time on a 32-core EPYC
under a load of 45-110 from other builds.

## One streaming path

The simple way is to read the inputs' spans into a tail and seal it. That puts every repeated byte together again only
to find that it is a repeat, and needs the whole output in memory. We did not build it, even for small merges: the
streaming merge reads an input of up to 512 KB in one request, and one path is less to test.

1. Rows decide what is kept. Only if an input loses a span are its recipes read, to see which text is still used.
2. Text is copied, newest input first. A piece that was already written, or is unused, is skipped. A block that
   survives whole is copied without compressing it again, and for that it may keep a few repeats.
3. Lists are merged by term. Inputs follow each other in the output, so a term's lists are joined, never sorted.
4. Rows are merged and recipes moved. The holders are built afresh from the recipes, so no merge reads them.

The delicate case is a kept piece after a dropped one, whose last tokens were its context. Those positions are kept as
the piece's lead. If the dropped piece was shorter than a context, part of it is already in the output, and writing it
twice would put lists out of order. Then only the missing tokens are written, with no gap.

Pieces are told apart by a seeded 128-bit hash. A table of all of them would grow with the input, so it keeps two
generations. They had 450,000 each, which was far too few for a team with many writers: see [merge-cost.md](merge-cost.md).

## What it costs and gains

| 4 GB of input | segments | distinct text | stored | ns per input byte | requests a merge | peak heap |
|---|---|---|---|---|---|---|
| sealed | 19 | 18.4% | 15.61% | | | |
| merged five at a time | 4 | 17.7% | 14.36% | 2.6 | 61 | 111 MB |
| merged again | 1 | 17.6% | 13.62% | 3.2 | 128 | 191 MB |

The heap leaves out the 24 MB of reads in flight. The generator makes about 17% of its text distinct, so the bounded
table loses little. Most of the gain is not text at all, but the filter, which falls from 3.2% to 1.9%.

A merge costs more than a seal, which we had not expected of something that copies. The filter is the reason: it
holds runs of words, which postings can't give back, so all kept text is decompressed, tokenized and hashed again. See
[ingest-cost.md](ingest-cost.md).

## Memory

At first a merge reserved whatever its filter could use, which was 270 MB for ten sealed tails. A node with 1 GiB gives
merges about 60 MB, so there they would never have run. Now a merge states the least it needs, and divides what it is
allowed between reading ahead and the filter.

| input | needs | node that can run it |
|---|---|---|
| 600 MB | 61 MB | 1 GiB |
| 1 GB | 98 MB | 2 GiB |
| 4 GB | 286 MB | about 4 GiB |

Everything but the filter needs about 65 MB at 4 GB, and [lists of pairs](pairs.md), which came later, up to half a byte a token more. The filter is given at least two bytes a token: with one it is
both coarser and about twice as slow, and a smaller merge is the better choice. So the aim of 4 GB segments on a 1 GiB
node is not met. Building the filter in several passes over the text would meet it, for that many times the tokenizing.

Positions are 32 bits, so a merge of more than about four billion tokens is refused.

## How large a segment gets

The caps on a merge were those of the ledger's leader, so small ledger nodes shrank every segment. Now each node reports its memory for
merging, and the cap is the median of the working compactors. The least would let one small node shrink everything, and the greatest would
send all large merges to one node. A merge is offered only to nodes that have room for it.

A segment of over half the cap is never merged again, and a tier merged as soon as it had its count. So some sizes of seal left every segment
just over half full. Now the tiers follow the cap: the lower ones make at most a quarter of it, and the top one waits until the next input
would not fit. The figures are from a simulation of the policy alone (`ledger/policy/tests.rs`), with a cap of 11 GB of input.

| MB of text in a seal | 2 | 4 | 7 | 10 | 14 | 20 | 30 | 45 |
|---|---|---|---|---|---|---|---|---|
| before: mean fill, merges of each byte | 53%, 3.0 | 93%, 2.9 | 58%, 2.5 | 88%, 2.9 | 61%, 2.0 | 88%, 2.0 | 86%, 1.9 | 90%, 1.9 |
| **now** | 95%, 3.0 | 93%, 2.9 | 93%, 2.9 | 88%, 3.0 | 92%, 1.9 | 94%, 2.0 | 86%, 1.9 | 96%, 2.0 |

The price is that up to 32 segments wait to be merged, where up to 24 did.
On three nodes of 8 GiB, 36 GB of one team settled as three segments of 1.4-1.5 GB in the store, and nine that waited. Merges wrote 10 GB.

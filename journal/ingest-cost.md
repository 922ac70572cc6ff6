# What a byte costs to ingest

The first whole system took typical traces for 2.4 times less CPU than Quickwit, and text without repetition for more. The
goals were 4 and 2 times less, and 6 on real traces. It also stored too much of real traces, and of text without repetition.
The figures after these changes are in [earlier-runs.md](earlier-runs.md#ingest).

Profiles are `perf record` on all three nodes during `tidewrack-harness ingest`. Times by stage are one thread's, from
`crates/index/examples/measure.rs`, with the builds side by side on a 32-core EPYC under a load of 20-70. The same build moved
by a fifth from one quarter of an hour to the next, so compare only within a table.

**A ratio needs both sides measured together.** On another day and host Quickwit gave 48, 25 and 26 MB per CPU-second for the
three kinds of data, where we had recorded 30, 21 and 17.6. A new figure of ours against an old one of theirs would have shown a
gain that was not there.

| ns per input byte, median of three | cut and log | tokenize | seal | merge of 12 |
|---|---|---|---|---|
| no repetition, at `9d22bbb` | 4.8 | 5.1 | 15.4 | 18.2 |
| with the same work done faster | 3.9 | 3.0 | 8.5 | 12.7 |
| with work avoided, and smaller pieces | 4.2 | 3.4 | 5.5 | 11.8 |
| typical, at `9d22bbb` | 1.15 | 1.08 | 2.96 | 2.60 |
| with the same work done faster | 0.98 | 0.67 | 1.68 | 1.97 |
| with work avoided, and smaller pieces | 1.07 | 0.74 | 1.19 | 1.82 |

## The same work, faster

The dictionary, the seal's sort and the filter were bound by cache misses, and by branches on each token's length.

- **A token comes with its first 16 bytes as a number**, so hashing and comparing it take no branch.
- **The dictionary compares four keys in one cache line**, and fetches the lines while the piece is still being tokenized. A
  one-off id is a miss, but the misses overlap.
- **The seal finds and fetches 128 places before it writes any**, since a store that misses holds up those after it.
- **A filter hashes each term once**, and sorts its runs in two passes, or reads them off a bitmap if they are dense.
- **A JSON string is unescaped in one pass**, which also finds the style that escapes it again.
- **Runs of common characters skip the normaliser.**
- **A tail's stream grows in groups of one size.** One that doubled copied itself, and touched twice its memory.
- **Freed memory stays for ten seconds** while there is room, so a seal reuses the pages of the one before.

## Work avoided

After that, the largest parts of a node's CPU without repetition were zstd (20%), the kernel (19%) and filters (15%). Much of
the first and the last was done twice, or thrown away.

### Filters that the next merge throws away

A segment that can be merged again is *interim*. A team has a couple of dozen at most, so a false positive among them costs a few
reads, where among 3,000 final segments it costs hundreds. At first they only got fewer bits for each key, which saved bytes and
hardly any CPU. It saved nothing in a small segment, since a directory has 2^23 rows, and so at least 23 bits for each hash.

Now a column can be left out of a section, and then passes for holding every key.

| real traces of 40 teams | filters, share of input | all stored |
|---|---|---|
| full filters | 2.62% | 11.79% |
| fewer bits for runs of 2, 3 and 4 words | 2.55% | 11.72% |
| words and triples | 1.02% | 10.19% |
| words alone | 0.19% | 9.37% |

An interim segment has words alone up to 8 MB of text, and words and triples up to 64 MB. Looking up a phrase's runs takes about
as many requests as searching a small segment, but a larger one has long lists. A directory with such columns is also asked for a
phrase's two rarest words.

The price is paid where nearly all segments are interim. In `burst --size 3GB --ingest-rate 0`, with 16 MiB caches, the top-20
p99 was 350 ms before and 342 after, but there were 8% more requests, and the largest team's rare phrases took 35 instead of 15.
With `--segments 3000` nearly all segments are final, and nothing changed: 543 ms against 549, on five busy cores.

### Compressing once

A seal orders text by trace, so we had written that it can't reuse the log's compression. But most new text comes in long
stretches of one span, which stay together. Those are now zstd frames of their own in the record, of 16-56 KB, and a block of a
segment takes such a frame after one with its headers and any other text. A frame is used only if all of it is kept, in order, so
nothing of a deleted trace gets through.

| no repetition | seal, ns a byte | stored | log | a tail of 40 MB of text |
|---|---|---|---|---|
| compressed twice | 5.8 | 76.5% | 34.2% | 100 MB |
| **once** | 3.9 | 76.0% | 35.1% | 113 MB |

I had expected a gain of a twentieth, for 4% more text stored, and nearly did not build it. Less is stored, probably because a
frame now holds one kind of text. On three nodes, in alternating runs, 35 and 39 MB per CPU-second became 41 and 43.

Real traces did store more, 8.99% against 8.80%, as their text gains from the long blocks below. So frames that compress better
than four to one are not kept, and that text is still compressed twice.

### Merges that copy

A merge copies a block only if it survives whole, and one repeated scrap of JSON was enough to have it compressed again. A block
now keeps its repeats if they are under 4% of it. That also leaves long stretches of positions that move by the same distance, which
one look-up serves. A merge without repetition went from 11.1 ns a byte to 9.0, and stored the same.

A merge is still the dearest stage, because a final filter needs every token again. Joining the inputs' filters instead would
need them at full precision, and bring back the cost above.

## Bytes of real traces

Forty teams share 139 MB, so each has one small segment. The goal was about 8.8%. Each row is one change to the 10.19% above.

| | stored | cost |
|---|---|---|
| **filters of words alone** | -0.82 | see above |
| **blocks of up to 128 KB, while they store under 16 KB** | -0.30 | none on generated text, whose blocks stay at 48 KB |
| **zstd level 3**, for those long blocks only | -0.15 | 0.1 ns a byte; for all blocks it would be a seventh of a seal |
| level 6 | -0.40 | 0.9 ns a byte, a third of all indexing |
| **cuts every 256-1,024 bytes**, not 512-1,536 | -0.19 | generated text: up to a tenth more to cut and tokenize, 0.4% more stored |
| cuts every 192-640 bytes | -0.35 | about twice that |

## What did not help

| tried | result |
|---|---|
| transparent huge pages, as page faults were 10-15% of a short run | real: 54-70 MB per CPU-second against 84-104. Typical: 114 against 145. No repetition: 40 against 41 |
| building for AVX2 (`x86-64-v3`) | 2%, and the binary would not start on older machines |
| radix digits of 14 bits, or 1,024 buckets of keys | a merge 3-6% faster without repetition; with the buckets, 7% slower on typical traces |

## Why real traces miss their goal

Six times Quickwit's rate allows about 0.45 CPU-seconds for the 139 MB. A run of 1.35 s, sampled five times a second, had:

| | CPU-seconds |
|---|---|
| starting three nodes, founding the cluster and making 40 teams | 0.22 |
| idling, while the harness makes sure that no merge is due | 0.15 |
| cutting, tokenizing and sealing, as measured alone | 0.37 |
| the rest: sockets, parsing, forwarding, three journals, Raft, and the first touch of all memory | 0.6 |

So the first three rows are over the allowance by themselves. The profile is flat: no function of ours has 2%, and the kernel has
38%. One node without replicas gave 118-171 MB per CPU-second where three gave 84-104, so even dropping replication would not reach
the goal. Only a larger set of real traces would show the rate without the fixed part, and repeating these would fake it.

# Giant spans, and counts of very many keys

Release 0.1.0 acknowledged spans that a node of 1 GiB could then not read, merge or delete: an array of 20 MB, one word of 65 MB,
2.5 million keys. Four spans of 64 MB of distinct words took a node to 1,102 MiB. The causes were alike. Each value, term, field and
name cost a fixed 50-200 bytes however short it was, and each was handled whole.

`crates/index/tests/limits` found most of what follows. It takes 19 shapes through every operation, with an allocator that counts.
Its figures are what was allocated, which includes capacity that is never written to, in a build with little optimisation. Resident
figures are the highest of three nodes of 1 GiB, from one run each on a machine that was busy with other work.

## Very many values

| option | verdict |
|---|---|
| Index a crowded span not at all, and scan it in each search | Not built. Every search of its team would read 64 MB, for each such span |
| Keep a piece and a run for each value, and stream them | Built first. 6 MB of short strings still took 158 MB to index |
| Pack the values of a field into pieces of 1 KiB, with a token between them | 66 MB of short strings take 332 MB |
| Also let the packs of many fields share a piece, each with a slice as its run | Chosen. 66 MB of keys went from 641 to 444 MB |

I guessed that smaller structures would do for keys. They did not: 2.5 million keys still took 781 MiB resident, and a span can
have 4.4 million. With slices those take 583 and 775 MiB.

Strings are packed only after a span's first 4,096 values, and packed ones stay in the skeleton too. That stores them twice, but the
span is then read back from its skeleton alone. Recipes and field names are stored in blocks, so nothing else grows with them.

## Very many terms

A numbered term cost about 100 bytes between the tail and its seal, and 66 MB of integers have about 19 million terms.

| option | verdict |
|---|---|
| A denser dictionary | Not built: by arithmetic 33 bytes a term, so still 630 MB |
| Sorted runs of terms, made while indexing | Not built: a seal moves positions, so it would need a second copy of them |
| A hash of 63 bits in the stream, taken on trust | Not built: answers would be only very probably exact |
| A hash of 31 bits, and the text as the judge | Chosen |

A tail numbers 785,408 terms. A later one is a hash, so its matches are only candidates, and they are settled as those of a long
phrase are. A seal tokenizes those pieces again and sorts their terms in packed batches. The context of a piece must be exact, so its
few terms keep their bytes. The four spans now take 500-650 MiB. With six teams sending 4-31 MB of random ids, none of a quiet team's
1,264 writes was refused.

Ordinary text pays nothing that I could measure: 250 against 260 MB a second on generated traces, and 292 against 295 on real ones,
with segments of the same size.

## Text that can't be cut

A piece must end where no token, escape or colour code does, and a huge word has no such place. It made one block of 65 MB, which a
merge held four times. Letting such merges borrow memory would have left every snippet near the word reading all of it.

Now a piece over 256 KiB is stored as plain bytes, and searched through stand-ins: its decoded text, cut between tokens. A token of
over 160 KiB loses its middle there, which no query can tell. Reading the span back takes 75 MB, and every other operation after
indexing under 40.

A name is the exception. A hit carries it whole, so a name of 66 MB takes 198 MB to find and 264 MB to merge.

## Counts by name or trace

A sketch would be small, but counts are promised exact. Spilling to disk would need a second mechanism in every searcher. Instead each
source keeps the least keys that fit a tenth of the memory for searches, and says where it stopped. Sums below the least such cut are
exact, and the next pass starts there. A count of 2 million traces took 1.1 s, and the commonest of 600,000 names 1.0 s.

The passes make the cost quadratic. Listing 1 million fields took 1.6-4.9 s, and 4.4 million 14-15 s.

## Queries on many fields

Each term of a query went through all field names, and kept a flag for each. Now one pass serves the whole query, and terms share a
bit set. That alone left 1,000 equal terms at 11 s in one step, on the holders of one value in 250,000 fields. Equal phrases are now
looked for once, and a long block of holders is gone through in turns. On a million fields the query takes 0.1-0.4 s.

## Replaying one owner's keys

A model developer saw a step of `replay` in `index/tests/limits` take 133 ms on a busy machine. That step did grow with its input. A record's names and one
span's entries were each read and written in one go, a resource's were never counted, and the holders learnt a whole recipe at once. All of these now pause.
`pauses::replay_pauses_among_the_keys_of_one_span_or_resource` counts the steps.

These are the longest steps of a replay in CPU time, once each, in a debug build on a busy machine. About 30 ms is left at any size from 6 MB on, probably
for the dictionary's last doubling. The step of 133 ms at the test's own sizes did not repeat.

| Shape | 6 MB before | 30 MB before | 30 MB now |
|---|---|---|---|
| keys of one span | 9 ms | 64 ms | 22 ms |
| the shortest keys | 26 ms | 114 ms | 35 ms |
| keys under a long key | 31 ms | 152 ms | 43 ms |

## What is left

- Some steps still go through one whole value or span: cutting it, hashing it, and checking it after it is read. At 66 MB they take
  0.1-0.5 s.
- A dictionary that doubles can take a tail up to 56 MiB past what its turn was charged. Charging 36 times the text, which covers that,
  made a quiet team's part of 1 MB wait behind a flood.
- Keys under a key of 50 bytes, which is as much as a request may repeat, are the worst shape that I found: 66 MB of them took 863 MiB
  resident. Beside other giant requests that can pass 1 GiB.

# Counts

## The problem

A count reads every segment that may match, and for a common phrase or a boolean that is all of them. No filter helps. In 0.1.0 each visit
decoded a long list and then went through nearly all the holders, 9.6 MB, to find the rows. That was over a CPU-second for each TB, and 700 of
the 784 CPU-seconds that the burst would take at 400 TB ([growth.md](growth.md)).

The figures are for one segment of 10 GB, as in [rare-phrases.md](rare-phrases.md), with the holders cached. The goal for each TB comes to 1.5
requests, 60 KB and 1.2 ms for such a segment, as a mean of the three kinds.

## The options

| requests / KB / CPU ms | common phrase | boolean | rare phrase | stored, of the input |
|---|---|---|---|---|
| 0.1.0 | 1 / 597 / 7.4 | 3 / 574 / 11.3 | 3 / 1,085 / 0.85 | |
| lists of triples | 1 / 417 / 6.7 | 3 / 480 / 10.9 | 2 / 195 / 0.18 | 1.3% |
| and a set of rows for each frequent term | 1 / 159 / 0.68 | 3 / 182 / 0.82 | the same | 1.5% more |
| with better ranks ([rare-phrases.md](rare-phrases.md)) | 1 / 78 / 0.36 | 2 / 134 / 0.66 | 2 / 134 / 0.18 | |
| **and each set's size in the footer**, and compressed holders | 0 / 63 / 0.6 | 2 / 136 / 1.3 | 2 / 132 / 0.2 | |

- **Triples alone did nothing for frequent terms.** The time is in the holders, not in the lists.
- **Stored counts** answer 183 of 200 common phrases with no read. They cost three bytes a term. But they can't be combined, so by themselves
  they would leave booleans at 10.9 ms, and a time bound, a mark or a deleted trace in the segment makes them useless. Making one also takes
  all the work of making the set. So they came to be a small addition to the sets, not a rival.
- **Counts transposed into the directory** were not built. With the count in a cached footer there is no request left to save.
- **Sets** make a boolean arithmetic on bitmaps, and the gate applies to their rows as to any others, so marks, deletions and bounds need nothing
  new. A search for a page uses them too, for a term under `NOT`. A term in one field has none.

A term gets a set if it has a position for every 64 rows. That made 12,741 sets, 5,566 of them of pairs and triples, at 12 KB each. A rarer term
touches at most a few thousand blocks of holders. Rows are in order of time, where a trace's spans lie apart. In the order of traces we guess that
sets would be two fifths smaller, but every search would need the table between the two orders.

## Building them

Following one list through the holders is a count, 7 ms, and 12,741 of those would take longer than the merge. So 128 terms go together, one in
each bit of a mask (`merge/sets.rs`). The ends of all runs cut the stream into 1.3 million stretches. A term marks its stretches, one pass over
the holders joins the masks into rows, and a transposition gives the bitmaps. That is about a sixth of a merge's CPU.

- The holders are made from the recipes, which came after the terms. A large merge now makes its tables first, and holds them back in memory so
  that they are still stored last. Reading the lists a second time would have added two fifths to a merge's reads.
- **The first build made no sets at all.** Their masks were to fit in the grams' budget, of which 4 MB was left. They have their own now.
- Masks of 256 bits were allowed six times the length of the holders, which generated text just met. A test with many short values did not, and
  lost every set without a word. With 128 bits the worst case fits.
- Marking misses the CPU's cache twice for each position. Prefetching took it from 12.5% of the merge to 8.8%.

## What is left

- **Bytes are about twice the goal.** A few searches in a hundred pair a very common word with one past rank 255, and read megabytes.
- **A passage of boilerplate** is checked on the recipe of each span that may hold it: 7 ms and 1.2 MB for 3.3 GB of real traces, with a p99 of
  80 ms. A phrase of four common words or more has no set either, and costs what any did before.
- **A histogram** reads the row of every match, for its name, service and status. Columns of those beside the sets would end that.

## Counting by a field of conversations

`exact --real` drew `count_by @input.value` over most of 3.3 GB, and got no answer in 30 s: alone it took 43 s, in 471 rounds. Values are read in
groups, and a group's size counted shared text again for each value, so with conversations a round read almost nothing new. Counting it once
(`search/groups.rs`) gave 7 s and 63 rounds, on ten segments where the first figure had eight.

A count by `@gen_ai.input.messages` still got a 429 on every try. It has 48,000 distinct keys of 2 KB, a batch holds 16,384, and each was charged three times
over, for a list that might double. A lone key is now charged at its size, and the search was answered after two refusals, though on 13 segments. It takes about
18 s, because the keys need four passes. Counting by hash, and reading the text of only the commonest thousand, would make that one. It is not built.

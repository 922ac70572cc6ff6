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

This is how they were first built; the row map below has since taken the place of the stretches.

Following one list through the holders is a count, 7 ms, and 12,741 of those would take longer than the merge. So 128 terms go together, one in
each bit of a mask (`merge/sets.rs`). The ends of all runs cut the stream into 1.3 million stretches. A term marks its stretches, one pass over
the holders joins the masks into rows, and a transposition gives the bitmaps. That is about a sixth of a merge's CPU.

- The holders are made from the recipes, which came after the terms. A large merge now makes its tables first, and holds them back in memory so
  that they are still stored last. Reading the lists a second time would have added two fifths to a merge's reads.
- **The first build made no sets at all.** Their masks were to fit in the grams' budget, of which 4 MB was left. They have their own now.
- Masks of 256 bits were allowed six times the length of the holders, which generated text just met. A test with many short values did not, and
  lost every set without a word. With 128 bits the worst case fits.
- Marking misses the CPU's cache twice for each position. Prefetching took it from 12.5% of the merge to 8.8%.

## Terms without a set, histograms, and replaced spans

A word with under 3,100 positions, or a phrase of four, still took a block of the holders for each position. A histogram read the row of every match, and so did
any count once spans were replaced ([dead-rows.md](dead-rows.md)).

The figures are means of 300 rare phrases, common phrases and booleans each, on one segment of 10 GB with its tables cached (`crates/index/examples/counts.rs`).
Requests and bytes are exact, and counted before near ranges are joined. **CPU times are from a machine under a load of 50-110**, in a build without link-time
optimization, and vary by a third between runs. A hundred such segments make a TB.

| for one segment | requests | KB | CPU µs | with the page's histogram and counts: KB, µs |
|---|---|---|---|---|
| before, with no replaced span | 1.8 | 121 | 1,030 and 1,440 | 7,070; 15,000 and 16,800 |
| before, with 1% replaced | 669 | 5,320 | 5,610 | 7,160; 16,700 |
| the replaced rows in the footer, columns, and a row map of varints | 1.7 | 118 | 510 | 127; 800 |
| **and cells of fixed width, 1,024 rows evaluated at once, and lists for all pairs** | 1.7 | 73 | 370 and 390 | 78; 370 and 490 |
| the same, with one more span in a thousand replaced later | 2.0 | 78 | 300 | 78; 580 |
| the goal | 1.0 | 60 | 250 | 180; 750 |

On 1.8 GB of real traces in one segment, the mean fell from 520 µs to 100, and with the histogram from 5,600 to 140.

| For terms without a set | Stored, of the input | Why not |
|---|---|---|
| Lists of rows for terms of 256 positions or more | 0.65%, by arithmetic | They do nothing for phrases, which were two thirds of the holders' time, nor for prefixes |
| Holders that are searched in place | 0.09% for 0.08%, by arithmetic | A count would still copy 9 MB out of the cache |
| **A map from positions to rows, without fields or runs** | 0.04%; of real traces 0.09% | |

- **We guessed that the holders were long because of conversations.** A dump showed long stretches of one row's runs, parted by nothing but leads. A phrase that ends
  in a whole lead is in every owner of the next piece, so the map lets the lead join that piece. Shorter gaps stay gaps: after a merge has dropped a piece, the next one's
  lead can continue a text that its owners don't have.
- **The sets are now built from the map.** A term marks a bitmap of cells, which fits the CPU's cache, and 256 terms go through the map at once. Runs that
  overlap can no longer make that quadratic. What that saves of a merge was lost in the noise.
- **Pages don't use the map**, so that they need no more cached than before. It is prefetched next, ahead of rows and recipes.
- **Lists for all pairs store 0.51% of the input more**, which takes the whole from 17.7% to 18.2%. A pair of two ranked words that were not among the 32 commonest, and
  too rare for a set, read both words' lists. That was two fifths of all bytes. Lists for only the pairs without a set might halve the cost, but a set can be dropped for
  lack of room after its list has been left out.
- **A label** is a name, service and status together, at a byte a row. A legend for each block would follow drift better, but by arithmetic cost 400 µs a segment to add up.
  Start times are kept whole, since only a block in which an interval ends is read.

## Tiny segments

Their counts cost 28% more CPU than in 0.1.0. A profile of 2,500 segments has no one cause. The largest is a search's state, which grew with each feature and was copied by every future around it: 9%.
Decompressing holders is 3%, and the rest is allocations in planning and the scheduler's turn for each segment. Boxing the state at the source gained 5%, in two alternating pairs of runs. The steps that
most searches skip are now boxed too, and holders under 16 KB are not compressed. The sum has not been measured against 0.1.0.

## What is left

- **Requests are up to twice the goal** if every segment is visited. A boolean takes one for each term, and a rare phrase two in each segment that its directory passes.
- **A pair with a word past rank 255** reads megabytes, and that is two searches in a hundred and over a third of the bytes.
- **A passage of boilerplate** is checked on the recipes of the spans that may hold it.
- **The footer is still 1.7 MB**, of which the index of terms is about two thirds. Packing its numbers by bits would save a quarter, by arithmetic. Only two levels would save
  more, at a round for every cold search.
- **The holders are hardly smaller.** Coding each entry's first owner from the one before saved 6% of generated traces' and cost 2% of real ones'. On real traces zstd's level 1 saves 11%, and with
  blocks of 8 KB 18%, at several times the CPU for each hit. Most of their bytes are rows that lie far apart, so numbering owners by trace is the next thing to try.

## Counting by a field of conversations

`exact --real` drew `count_by @input.value` over most of 3.3 GB, and got no answer in 30 s: alone it took 43 s, in 471 rounds. Values are read in
groups, and a group's size counted shared text again for each value, so with conversations a round read almost nothing new. Counting it once
(`search/groups.rs`) gave 7 s and 63 rounds, on ten segments where the first figure had eight.

A count by `@gen_ai.input.messages` still got a 429 on every try. It has 48,000 distinct keys of 2 KB, a batch holds 16,384, and each was charged three times
over, for a list that might double. A lone key is now charged at its size, and the search was answered after two refusals, though on 13 segments. It takes about
18 s, because the keys need four passes. Counting by hash, and reading the text of only the commonest thousand, would make that one. It is not built.

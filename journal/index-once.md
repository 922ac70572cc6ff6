# Indexing once

## The problem

Seals and merges take 7-15 of ingest's 31-44 CPU-ms a MB, and each merge tokenized all its text, collected grams and built sets again. A team with seals of 7-14 MB did that three times.
A top merge also reserved 1.1-1.4 GB, which the cache of tables had to give up. [The plan](format-7.md) was a *stack* that opens neither text nor lists.

Figures are from `crates/index/examples/merges.rs`: the index alone, on one thread. **Its build was not a release** (no LTO, with debug assertions), and the machine's load was about 120.
So only times in one row compare. Those two ran at once on one core. Nothing was timed in a cluster.

| Input | | Seals | Merged by |
|---|---|---|---|
| wide | 4 GB, generated, 1,200 traces in progress on four writers | 40 MB | 7 |
| small | 3 GB, generated, 32 traces on one writer | 5 MB | 20 |
| real | 3.8 GB of public traces, 200 at once | 10 MB | 19 |

## A stack must still drop repeats

Text that is copied unopened keeps what its inputs each hold.

| Distinct text, % of the input | wide | small | real | small, merged by 12 | real, merged by 7 |
|---|---|---|---|---|---|
| of the inputs, which an unopened stack would keep | 24.3 | 18.7 | 9.0 | 19.1 | 11.8 |
| after a merge | 20.0 | 18.3 | 7.4 | 18.3 | 7.4 |
| more, for good | **22%** | 2% | **21%** | 4% | **59%** |

Every list, map and column of a volume would be that much longer, in just the teams whose searches cost most. The prototype had not shown this, since its best runs had tails of 160 MB.
So **a stack is the ordinary merge, with three things taken over** (`merge/stack.rs`). It needs no lists with parts, no dead rows, no part in the footer and no rule for erasure, and other tables need no stacking of their own.

- **Grams** move as words' lists do. A piece keeps its context, so a merge makes no new gram. Ranks are stored in the order of the words' bytes, so that any two segments' grams sort alike.
- **Sets** that all inputs have are renumbered. The others are built from all their positions. Building only the missing inputs' share would miss rows whose piece was dropped as a repeat.
- **Text** is inflated and hashed, but only the last five tokens of a piece are found, as the next one's context.

A segment that is rewritten alone is now a stack of one. It still tokenizes, since its filter must lose the deleted runs.

| CPU-ms a MB | wide | small, two runs | real |
|---|---|---|---|
| Top merge: collecting; stacking | 4.76; **3.66** | 3.11; **2.45**. 3.66; **2.80** | 2.15; **1.92** |
| Interim merge: format 6; format 7 | 6.83; 7.28 | 6.14; 6.45. 5.62; 5.74 | 4.53; 4.61 |
| Interim segments store, % of the input | 25.7; 27.3 | 21.1; 22.1 | 7.1; 7.5 |
| The full segment stores | 20.8; 20.8 | 19.2; 19.0 | 6.0; 6.0 |
| The top merge reserves, MB; its heap peaks at | 1,111; **325**. 129 | 881; **246**. 110 | 820; **455**. 221 |

Interim segments now need triples, and the second row has their slots too. So **a wide team gains only about 0.6 CPU-ms a MB, where the plan had 4,** and real traces next to nothing. The memory is the larger gain.
A job first tries the stack in its own reservation. If grams or runs must come from the text, it has read only the rows, and starts again as a merge.

## Fewer merges

Seals are merged once they have 96 MB together, and what has over 64 MB waits for the top merge. This is the policy alone (`ledger/policy/tests.rs`):

| MB of text in a seal | 2 | 4 | 7 | 10 | 14 | 20-45 |
|---|---|---|---|---|---|---|
| Merges of each byte, [before](merging.md) | 3.0 | 2.9 | 2.9 | 3.0 | 1.9 | 1.9-2.0 |
| Now | 3.0 | 2.9 | **2.0** | **2.0** | 1.9 | 1.9-2.0 |
| Segments that wait, at most | 32 | 24 | 36 | 30 | 24 | 14-21 |

A smaller interim segment keeps up to five spare bits in its filter, for two. Of 18,640 absent triples of ranked words, the small team's inherited filter let 50 pass, and one made from the text 83. Of 40,000 longer phrases it was one and none.
That segment had seven inputs. One of 32 lacks a bit, as one of ten did before, and was not measured.

## The lexicon

A stack has grams only of the words that all inputs rank. This is the small team's, of 254:

| An interim merge ranks | Words kept | Why it lost |
|---|---|---|
| its commonest, with the last segment's counted twice | 236 | A small seal's footer shows only lists above a length that words near the last rank just reach. So a count jumps by more than twice |
| its first 128, and then the last segment's ranked words | 254 | The first choice stays for ever, and it lacked `were` and `such` |
| **its first 128, and then the commonest of the newest full segment** | 254 | Real traces keep 242 of 255 |

The last row took a first interim segment as its lexicon. A team's first merge has none, and differed from it by 19-28 words. A stack that would lose over a sixteenth is therefore not made.
With 236 words, 900 searches had the same rounds as after collecting, and all totals were right. But two of 150 common phrases lost their set, so those counts read 14 KB for 7, and their pages 3% more.

## Not built

- **Tails of 160 MB** are the only way to the prototype's 5.5 CPU-ms. But a burst has standbys built for all searched teams' open tails. At 9 ms for a MB of text, 70 half-full tails would take 50 CPU-s in place of 13 (*arithmetic*),
  and the whole burst should take 25. Why the prototype's acknowledgments were slower was not found.
- **Indexing tails in batches** gained 0.4-1.1 CPU-ms a MB in the prototype. A team's first search would pay about 15 ms on each writer, and need its tail's lock for writing. Teams that are being searched would gain nothing.
- **Blanking** for erasure.
- **Stacking inputs of which only some have grams.** A compaction mostly has such, and collects.

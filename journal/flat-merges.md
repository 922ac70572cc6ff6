# Seals and merges, step by step

## The problem

Seals and merges took 1.11-1.18 times the CPU of release 0.4.0 ([format 7's run](ingest-7.md)), and the goal was half. **That goal is missed.** The index alone now takes 0.87-0.93 of what it did, although merges also gained
the list of words meanwhile, which costs each about 0.3 CPU-ms a MB. One run in a cluster gave 0.75, partly because its last compaction merged less.

Figures are CPU-ms for a MB of input, from a release build of `crates/index/examples/merges.rs`. The machine's load was 30-70 on 32 threads, and one build's times moved by a third within minutes. So the two builds
of a row ran at once on one core, **once**, and only they compare. Figures for single steps are from `perf`, in different runs, and are rough.

| Input | | Seals | Merged by |
|---|---|---|---|
| wide | 2.5 GB, generated, 600 traces in progress on two writers | 40 MB | 5 |
| small | 1.5 GB, generated, 32 traces | 5 MB | 20 |
| real | 1.7 GB of public traces, 200 at once | 10 MB | 7 |

| `d8048a59` → now | Seal | Interim merge | Top merge | All | Stored in the end, % of the input |
|---|---|---|---|---|---|
| wide | 3.44 → 2.46 | 5.25 → 4.89 | 2.20 → 2.09 | 10.9 → **9.4** | 20.2 → 20.8 |
| small | 1.77 → 1.78 | 6.18 → 5.46 | 2.21 → 2.22 | 10.2 → **9.5** | 19.1 → 19.6 |
| real | 3.00 → 2.99 | 3.60 → 3.17 | 1.74 → 1.56 | 8.3 → **7.7** | 5.49 → 5.56 |

The list of words is all that is stored more, but for 0.03 points of the real traces' filter. A full segment's text, lists and sets have the lengths that they had.

Three nodes took 25 MB/s of one team for 90 s (`shapes --only one-collectors`), both builds at once on four cores. `7162b9ed` has others' changes too, and neither stems nor the faster directories.

| For each MB, one run | The round's start | `7162b9ed` |
|---|---|---|
| CPU-ms in all; in seals and merges | 51.8; 21.8 | 45.4; **16.4** |
| KB to the store; from merges | 1,142; 660 | 771; 376 |
| KB stored in the end | 222 | **238** |

The list of words explains 6 of those 16 KB, and an inherited filter about 2. The rest was not traced. The four shapes were not run against 0.4.0.

## What stands in the way

A MB has 30,000-45,000 tokens at each level. In its life a token takes some fifty steps of 1-5 ns, and none is over a tenth of the whole. Earlier rounds had tuned most of them.

| The wide team at the start | Seal | Interim | Top |
|---|---|---|---|
| Filter | 1.2 | 1.3 | 0.3 |
| Lists | 0.6 | 0.5 | 0.9 |
| Grams and sets | | 1.0 | 0.3 |
| zstd | 0.6 | 0.4 | 0.4 |
| Tokens, and finding repeats | | 0.5 | 0.4 |

With every step at one access to the second cache, which took 1.3 ns here, and zstd as it is, these three levels would still cost about 4.5 (*arithmetic*). So half needs a level less, and that costs searches.
Page faults are an eighth of the merging threads' time on real nodes.

## Each change

| | Gain | Price |
|---|---|---|
| **A seal of 16-64 MB lists only triples and long runs** | 0.85-1.0 of a seal. Its filter is 2.8% of the input in place of 5.4, to send and to keep | Below. Only in format 7 |
| **A compaction waits for a merge whose output it would take** | Fewer passes: see the bytes from merges above. Not measured alone | It starts later |
| A team that is writing gets filters that can be inherited, even with one writer | 1.0 of its top merge, and that can be a stack. Not measured alone | Its interim filters are 40% larger |
| Lists move a batch at a time, without a branch on a position's fate; a tournament for the heap | 0.2 of a top merge; real traces spent 0.4 there in an interim one | |
| Sets move 64 at a time, as squares of bits | 0.13 of a top merge | 16 bytes a row |
| The table of written pieces is flat, and fetched ahead | 0.08 of a top merge, and up to a third of its memory | When full it forgets at random |
| A filter's tokens all wait, and its sets are made one after another | 0.3 of the small team's interim merge, in memory that is touched | None: it needs room that the sets had |
| 16,384 recent hashes in place of 65,536 | 0.15, once the cache is shared | More are sorted |
| Two passes of the radix sort for any width; triples split by counting; 512 sets in a batch | About 0.1 each | |
| Dense rows of directories are copied, and not sorted | 0.43 → 0.26 for inputs of three columns, and 0.30 → 0.29 for single filters. A large team's keys take up to nine passes | None: the bytes are the same |

A burst's searches, drawn from other traces, were asked of one such seal's filter:

| Of 500 | Match | Passed in vain: all runs | Now |
|---|---|---|---|
| rare phrases | 107 | 11 | **32** |
| booleans | 411 | 5 | **25** |
| common phrases | 494 | 0 | 4 |
| ids; absent terms | 0 | 0 | 0 |

So with ten seals waiting a rare phrase visits 0.4 segments more, where it visited twelve at full size. Passages were not measured.
Text of only twenty words overflowed the budget of the long runs, and let 50 of 300 phrases pass where a full filter let 15. So the long runs now get the memory of the sets that are left out. The table is from before that.

## What lost

- **Inheriting from seals** (`experiments/merges/heritable-seals.patch`). The interim merge fell from 5.75 to 4.47, and the seal rose from 3.77 to 4.27. But its filter doubled, to 10.5% of the input, and that is sent three times.
  The shorter filter gains as much CPU, and sends a quarter of that.
- **No interim merge.** One merge of all 18 seals took 6.4, in another run than the two merges' 7.0. It would keep 30 seals waiting in place of eight segments, each a call for a page, and needs 1.1-1.4 GB again.
- **Building for x86-64-v3** gained 0-4%, and 10% in one top merge. That is too little to give up older CPUs, or to choose code as it runs.
- **Skipping a run's pair and triple if its four tokens were just seen** was not built. A tag that matches by chance would lose a key, and so a match.

## Memory

One value in a million fields has as many entries with one start in the holders. Those were gathered in a vector that doubled, and then copied. For 12 MB of such spans a merge took 43 MB of the 40 that it had claimed. It now takes 26, and 61 of 74 for 30 MB.

## Erasure

Rewriting the wide team's full segment alone took 2.97 in format 6 with the round's first build, and **3.04** in format 7 now, with its list of words. So it is no worse, and the aim of a tenth is missed. Blanking was not built, and what pending deletions cost a count was not measured.

About half of that time is the filter and its tokens. Hashes [may stay in directories](../docs/promises.md#deletion-and-retention), so the next step is a swap that gives the new segment the old one's column there. The rewrite would then be a stack of one.

# Which searches miss 330 ms on a hundred machines

## The problem

[On a hundred machines](scheduler-on-machines.md), `5544f678` answered bursts of 600 with a top-20 p99 of 345 ms, and the store was four fifths of the slowest searches.
This entry sorts that run's 2,707 top 20s by the figures in their replies. Of the [options](#options), only the longer head start is in the release.

## What the replies say

| rounds of reads | searches | median, ms | p99 | over 300 ms | mean requests | second copies among them |
|---|---|---|---|---|---|---|
| 0 | 992 | 26 | 111 | 1 | 14.3 | 6.8 |
| 1 | 428 | 97 | 184 | 0 | 13.1 | 6.3 |
| 2 | 675 | 172 | 292 | 5 | 33.2 | 15.8 |
| 3 | 567 | 252 | 378 | 65 | 71.5 | 33.1 |
| 4 | 38 | 298 | 391 | 19 | 81.8 | 38.7 |
| 5 | 7 | 410 | 498 | 7 | 71.3 | 27.1 |

- **Rare phrases and passages are 78 of the 97 searches over 300 ms.** Most of the slowest first wait 80-130 ms for directories, and then two rounds for segments.
- **Directories are read even for single words.** An absent word should be answered from its keepers' caches. It took 0.7 rounds and 5.1 requests in the mean, and 85 ms at the median.
- **One read in nine had no second copy,** and some slow searches had none at all. A reply does not say which rule withheld them.
- **Snippets took a last round** in 12 of the 38 searches over 330 ms.
- **A sixth of all requests belong to searches that report no round.** The tails' head start is 5 ms, and such a search took 26 at the median.

A wrong guess: that the p99 was made of searches with more than three rounds. Two thirds of those over 300 ms have three. Links and queues add some 50 ms to the floor of 269-284,
so the goal needs many phrases to take two.

## Calls and CPU

The last column is one run of `4701e789` on a shared machine: `fleet` with eight nodes and eight teams at 120 MB/s, the same caches, and five bursts of 300.
CPU is the replies' `cpu_ms`, which leaves out sockets and caches, so it can show that a goal is missed but not that it is met.

| top 20s | goal | a hundred machines | eight local nodes |
|---|---|---|---|
| p99, ms | 330 | **345** | 253 |
| the largest team's mean calls | its writers and five: about 28 on a hundred | **32.1** | 6.3 |
| its mean CPU, ms | 10, and then 6 | **15.6** | 2.3 |
| that of the smallest teams that search | 3 | 2.6 | 1.0 |

## Options

Each was switched on alone, in one build, and ran once. None has run on separate machines.

- *Small fleets* are six nodes with ten teams at 16 MB/s, caches of 14 and 10 MB, and 1,620 top 20s. Six ran side by side, short of CPU, so their p99s of 480-978 ms say nothing. Counts vary by about a tenth.
- *Real traces* are 139 MB on three nodes, with 1.2 MB of caches in all. Each option got 540 top 20s in 12 s, on the same stored segments, on a busy machine.

| | none | words displace spare pages | few segments in doubt are searched at once | footers of 8-64 KiB are kept whole | [a longer head start](search-cost.md#what-was-changed) |
|---|---|---|---|---|---|
| small fleets: requests without second copies | 6.3 | 6.9 | 8.1 | 6.6 | 6.1 |
| an absent word's, with them | 0.7 | 0.6 | 1.1 | 0.8 | 0.6 |
| rounds of passages and rare phrases | 2.13 | 2.19 | 1.90 | 2.16 | 2.14 |
| the replies' CPU, ms | 2.9 | 3.3 | 3.3 | 3.0 | 2.9 |
| real traces in one team: rounds; requests | 4.89; 32.6 | 5.05; 33.4 | 4.55; 33.1 | 3.98; 31.4 | no tails |
| CPU, ms; p99 | 5.3; 471 | 5.4; 500 | 5.4; 453 | 5.2; 424 | |
| in forty teams: rounds; requests | 2.73; 9.9 | 2.74; 9.7 | 2.80; 9.6 | 2.85; 10.4 | no tails |
| CPU, ms; p99 | 1.6; 333 | 1.6; 337 | 1.7; 332 | 1.6; 370 | |

The first three are in [`experiments/rounds`](../experiments/rounds/README.md).

- **Words.** By the code, spare pages fill half of the memory cache, and from then on a keeper takes no new words. But no local run had the five requests of the hundred machines' absent words, so that cause is unproven.
- **Segments in doubt** spare a quarter of a round, and cost up to three tenths more requests. Large bursts are short of CPU.
- **Short footers** no longer give way to other tables, which spares one team a round. With forty teams there is no room for all, and the p99 rose. In full bursts after another load, one team took 4.2 rounds and 11 requests
  against 4.8 and 19, at a p99 of 479 ms against 465. Forty had 441 against 322, though their largest then had three segments and not one.
- **Not tried:** reading a small segment's text ahead if it has few hits. It spares the call for snippets, but each wave over tiny segments would take a round more.

One team's real traces miss 330 ms because a node's 400 KB hold almost nothing. A search then takes five or six rounds.

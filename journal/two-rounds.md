# Which searches miss 330 ms on a hundred machines

## The problem

[On a hundred machines](scheduler-on-machines.md), `5544f678` answered bursts of 600 with a top-20 p99 of 345 ms, and the store was four fifths of the slowest searches.
This entry sorts that run's 2,707 top 20s by the figures in their replies. **No change came of it:** the options below are not measured, and none is in the release.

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

| | For it | Against it |
|---|---|---|
| Don't count spare pages when judging whether a directory's words fit | By the code, spare pages fill half of the memory cache, and from then on a keeper takes no new words. That would explain the absent words | Words once [seemed to push tables out](kept-directories.md#waves-and-small-caches-on-real-traces) of very small caches |
| If keepers leave only a few segments in doubt, search those beside their directories | A passage's words rule out most seals, so it would take two rounds, as would any phrase of a small team | Segments are searched in vain, and large bursts are short of CPU |
| Read a small segment's text ahead if it has few hits | It spares the call for snippets | Each wave over tiny segments would take a round more |
| Let the head start follow the tails' usual time | It spares up to a sixth of the requests | The slowest searches would start reading later |

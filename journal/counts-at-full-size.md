# Counts in a large team, and the top 20s beside them

## The problem

At 54 TB addressed, top 20s had a p99 of 616 ms alone and 7,999 beside their team's counts. A count read 586 MB.

At 5 TB, the replies of the slowest tenth of top 20s showed 700-935 ms of waiting for the store, 14-206 for a core and none at the door. Fair turns decide who sends next, but
bytes arrive in order, so a page waited behind all that counts had in flight. Here the narrow place was mostly the rig's own store. The nodes' event loops, which take reads in, had three quarters of their CPU.

## The floor

Each of the rig's 2,400 searches was counted on one segment of 11 GB with its tables in memory, and checked against the scan. These are means over all 400 of a kind, also those that the directory rules out.
Times varied by a factor of two with the machine's load, and are the slowest seen.

| for each segment | passes | requests | KB from the store | KB of the row map | CPU µs |
|---|---|---|---|---|---|
| rare phrase | 58% | 1.17 | 116 | 96 | 195 |
| passage | 21% | 1.39 | 43 | 96 | 295 |
| common phrase | 100% | 0.17 | 51 | 426 | 287 |
| boolean | 91% | 2.31 | 112 | 1,317 | 776 |

A burst at 400 TB has ten counts of each kind, over 1,820 segments on average. By arithmetic that is 92,000 requests, 5.9 GB and 28 CPU-seconds before the cost of reading, and **35 GB of row maps**.
A term is one request, and the layout allows no less. So the goals are about at the floor, and only with the maps cached. Those were prefetched with the rows, for which there was seldom room.

## What changed

| | By itself |
|---|---|
| Row maps are prefetched after footers, and before holders | A boolean's count at 5 TB reads 42 MB, where it read 294. No other change touches those bytes much |
| While pages read, other searches have 8 MiB in flight for each core | Not measured alone. The second pair below comes nearest |
| A footer that the cache shares is not claimed | It was 2 of the 2.9 MB that a boolean's count reserved for a segment. No latency was measured alone |
| A passage's count has no guards | 1.39 requests became 1.14, 43 KB became 36, and it reads no row map |
| Grams are looked up only for the window | With the last, 181-292 µs became 128-211 in four alternating runs. Alone it gave 133-245 |
| The row map is searched on from the last block | Booleans took 505-770 µs against 554-819, which is within the noise |
| Not kept: a count puts long lists off more readily | Rare phrases read 98 KB for 116, but a long phrase of common words took a round more |

## Measured

Each column is **one run**, without ingest, on a machine under a load of 40-95. The new build still had the change that was not kept. Six nodes shared ten cores, and there were four bursts of 140 with counts.

| 5 TB | caches of 0.26%: before | after | of 0.05%: before | after |
|---|---|---|---|---|
| Top-20 p99 beside counts, ms | 1,671 | 396 | 4,561 | 2,181 |
| Without counts, in the first burst | 427 | 512 | 953 | 1,470 |
| Cold | | | 5,095 | 859 |
| The slowest of 58 counts | 7,947 | 815 | 13,057 | 12,855 |
| A count's requests; MB; CPU ms | 1,073; 108; 308 | 548; 15; 203 | 1,517; 256; 286 | 1,436; 250; 294 |
| A burst's GB; CPU-seconds | 2.8; 13.6 | 0.45; 5.7 | 5.4; 18.0 | 6.7; 19.5 |

Each of those nodes counts 12 TB in a burst, as the mean one of a hundred would at 400 TB.

| A top 20 without counts, after | 0.5 TB | 5 TB | 54 TB | 900 teams |
|---|---|---|---|---|
| Caches, of the input | 1.2% | 0.26% | 0.056% | 0.002% |
| Requests; MB; CPU ms | 18.5; 0.65; 3.7 | 43; 1.5; 6.5 | 52; 2.2; 15.9 | 45; 3.1; 8.7 |
| p99, ms | 372 | 512 | 1,994 | over 30,000 |

No answer was wrong. The last two runs lacked memory and cores: at 54 TB twelve nodes shared eleven cores, top 20s beside counts took 5.6 s and cold ones 15, and 11 of 701 searches failed.
With 900 teams on six nodes, 413 of 1,201 failed. There a boolean top 20 that was answered took 12 ms of CPU, so the 171 of an earlier run did not recur, and is not explained.

## The few top 20s that visit every segment

Searches still failed at 54 TB with 16 cores to themselves: 10 of 841, each refused for 30 s. Twelve nodes shared twelve cores and cached 0.06%, and a burst with counts took 278 CPU-seconds.
Sorting the replies by cost showed that the means hid two kinds of top 20, which no small team notices.

| | Cause | Change | By itself |
|---|---|---|---|
| `tests NOT "py test"`, and one like it among 110 booleans | Boilerplate has both words, so nothing matches. A page follows the first word's positions, for snippets, through all of every segment. A count takes two sets | Once matches have proved scarce, a page asks the sets too (`index/src/search/by_sets.rs`) | In seven segments, 618 and 319 CPU-ms became 15 and 10. Their counts take 2. Fifteen other queries cost about the same as before |
| A rare phrase that thousands of segments pass in vain | Waves doubled only when nothing was under way. Searchers answer one by one, so that never happened, and twenty segments were read at a time. One search took 343 rounds and 29 s | Waves also grow beside what is under way, once the failed cost is worth a round | In the planner's model, 2,000 such segments take 8 waves for 77. With 19 hits found they take 27 for 157 |

The first may be the boolean of 171 ms above. The planner's tests missed the second since their waves landed whole.

| When waves grow, in that model | Waves with 0, 12 and 19 hits found |
|---|---|
| While more is needed with a chance over a half | 8, 15, 81 |
| Always | 8, 9, 10; but any search would ask two more segments for each that answers |
| **While that chance times the failed cost exceeds a round** | 8, 12, 27; and searches of under 18 full segments are as before |

Asking the sets first in every search was rejected: it is a round more for the booleans that fill their page at once.

Such searches stay dear where footers are not cached. With caches of 0.03% on starved cores, three of 1,120 top 20s read 0.6-5.9 GB each, and made 41% of all requests. Three others failed.

## On an idle machine

`013c79de` has those two changes among many others, and `4701e789` has neither. Each ran once at each size, the newer first. [The manual of that time](figures-to-0.4.md#the-full-size-addressed) has the setting.
That rig was built anew, so it has other searches, and may lack the two kinds above.

| older, newer | 0.5 TB | 5 TB | 54 TB |
|---|---|---|---|
| Top-20 p99 without counts, ms | 304, 289 | 320, **476** | 404, **933** |
| Its requests | 18.5, 19.3 | 21.3, 21.4 | 41.6, 39.7 |
| Cores for ingest, before those bursts | | 4.2, **6.2** | 4.1, **5.8** |
| Top-20 p99 beside counts | 318, 314 | 472, **545** | 9,427, 6,881 |
| The slowest count | 548, 560 | 1,218, 569 | 22,222, 13,052 |
| That burst's GB | 0.4, 0.4 | 1.5, 0.6 | 55, 12 |
| Top-20 p99, cold | 387, 359 | 670, 494 | 4,945, **9,447** |
| Acknowledgments' p99 | 183, 177 | 162, **494** | 3,328, **7,497** |

No search of either failed or was wrong. **Why the newer is worse in the bold cells is not known.** Each of its runs was the first to use so much of the virtual machine's memory, which may be dear, and at 0.5 TB the two agree.
But no pair ran in the other order, so a regression is not ruled out. Nor is it known what made counts cheaper.

## What binds

- **A top 20 makes 2.06 times the requests at 54 TB as at 0.5,** against a goal of two. That follows the rig's draw: the older build had 2.25 there and 2.8 on an earlier rig. On a third, with ten directories, the newer had 4.2, or 2.5 without its three dearest searches.
  A passage asks twelve keys of each directory, and most tables were never cached at 54 TB.
- **One machine has neither the cores nor the memory for 54 TB.** The design's caches would be 600 GB. With them, 5 TB costs a top 20 only a tenth more requests than 0.5.
- **The slowest top 20s at 5 TB take four to eleven rounds.** They are rare phrases that need a second wave, and passages that many segments pass in vain.
- **Caches need 0.26% of the input:** 0.19% of tables, which get three quarters. A map on disk costs CPU: at 0.5 TB a boolean's count took 2.8 ms a segment, and at 5 TB from memory 1.7, though not for the same searches.
- **A pair with a word past rank 255** reads up to 8 MB and takes 20 ms in each segment. That is the layout's.
- The rig's 25 GB can't be given to separate machines cheaply, and no two builds of it are alike, so one store would have to serve all.

## Wrong guesses

- That counts needed a better index. Most of their bytes were a table that was meant to be cached.
- That the rig's store was only short of files. It took 1 ms of CPU for a read, and still takes 0.3-0.4.

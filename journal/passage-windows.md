# A passage's window, and what else searches read needlessly

## The problem

At full size a burst's counts reported 13-17 GB, and taking in a megabyte cost a node 17 ms of CPU. So bytes weigh several times what the index computes: one count of each kind
read 490 KB of a segment, and computed for about 2 ms. The slowest top 20s also took five rounds, and many were passages.

I sorted each kind's searches by their bytes and rounds, and read what the dearest had fetched, round by round. The segments and the method are those of [pages from the row map](pages-from-the-map.md).

A passage was found by its four rarest neighbouring words. Often one of them was rare and the others very common. Their long lists were put off, so each of the rare word's thousand positions stayed a candidate.
That cost 2-8 MB, either of those lists or of holders. The footer also can't tell a word with two positions from one with two thousand, or a template from words that meet by chance.

## What changed

1. **A window is made of short lists** (`search/probes.rs`). It has two or three lists of words or grams within six tokens, and may leave tokens out. The further word that was looked up beside it is no longer needed.
2. **If its candidates would take over 64 reads, up to eight other windows are tried** in one round (`search/scout.rs`). All their lists then vouch for the best one's candidates.

| Passages | generated count: requests; KB | top 20s of 338 with two rounds; KB | real count: requests; KB | top 20s of 300 with over five rounds; KB |
|---|---|---|---|---|
| 0.4.0, with the holders cached | 2.4; 110 | 312; 597 | 91; 7,280 | 62; 2,716 |
| without them | 4.0; 193 | 271; 730 | 104; 9,054 | 87; 3,680 |
| short lists alone | 3.9; 151 | 300; 628 | 97; 8,397 | 85; 3,747 |
| four other windows alone | 3.4; 96 | 273; 533 | 72; 5,947 | 67; 3,074 |
| both | 3.1; 85 | 302; 501 | 71; 5,899 | 67; 3,026 |
| and no further word | 2.9; 83 | 317; 495 | 71; 5,826 | 67; 3,023 |
| **as built,** with more windows for more candidates, and with 3 below | **3.0; 89** | **317; 507** | **69; 5,481** | **56; 2,686** |

I saw the real figures while I chose, so I checked on data that had no part in it. The first column is 0.4.0 with its holders cached, and the second is this build without them.

| Passages | four other segments of the rig | | 139 MB of four other sets of real traces | |
|---|---|---|---|---|
| count: requests; KB | 2.1; 98 | 2.5; 80 | 7.4; 212 | 7.7; 240 |
| top 20: requests; KB | 13.8; 737 | 13.0; 629 | 11.5; 388 | 10.7; 376 |
| top 20s with over two rounds | 38 of 550 | 22 | 113 of 300 | 120 |

So a small real segment gains nothing, and its counts pay 13% for the holders.

A tail keeps the old window. Its sketch needs neighbouring words, and my first version gave it a window with gaps, which lost matches. The tests against the oracle caught that.

3. **A page reads a short phrase's lists at once up to a million positions,** where it stopped at 393,000. A gram's list that hides in a block is guessed far too short if its words go together, and the list
   that was put off for it was then read whole anyway. Rare phrases with a third round went from 27 of 570 to 8, and from 45 of 1,047 to 13 on the other segments. Their bytes are the same.
4. **Less CPU for passes that found nothing:** over bitmaps, and over the index of the holders. The next block of the row map is prefetched too. In two pairs of runs on a loaded machine, real top 20s and counts took 10-20% less
   in the quieter pair. Generated ones moved by -14 to +3%, which is within the noise.

## Tried in vain

| | Result |
|---|---|
| A count reads the lists that it put off one after another | The same bytes. The candidates that are left still touch every block |
| A count puts lists off more readily | Rare phrases read 138-142 KB for 154, and up to 22 of 570 took a round more. That is 3% of the counts' bytes |
| A page checks 64 or 200 candidates on their text, in place of 24 | Five rare phrases of 570 were spared a round, and all read 8% more |
| Two lists in a window | Counts read 3% less, and 27 more top 20s of 338 took a third round |
| No guards for a page | The same on generated traces; real pages read 22% more |

I had expected the footer's parsing to matter. It is searched in place, and does not show in a profile.

## What stands in the way

- **Over half of the counts' bytes are whole long lists.** A word past rank 255 beside a very common one has no gram, and its thousands of positions touch every block of the other's 1-8 MB.
  Of 800 common phrases, 14 had 87% of the bytes. No order of reading helps. It takes the short lists of [format 7](format-7.md).
- **The least read is 24 KB,** as a block of terms has 16 and pages have 8.
- **Half of a boolean count's CPU is the row map,** and two thirds on real traces. It decodes the same owners again for each group that they hold.
- **A real passage's count takes 69 requests.** Nearly half of its bytes are recipes, for rows whose match may cross a seam.
- **One boolean in 200 takes six or seven rounds.** It finds a few rows' positions through their rows, recipes and origins, one after another.
- A rare phrase takes two rounds in 99% of its segments. Its further rounds are the coordinator's waves.

# The dearest counts

## The problem

[At full size](full-size-7.md) a burst's 60 counts took 33-49 CPU-s, 16,000-40,000 reads and 1-2.4 GB, where [volumes](volumes.md) should take 3 CPU-s. One boolean took 26 CPU-s, and one count by service 13.
The aim is 5 CPU-s, 12,000 reads and 0.6 GB for a burst, and 1.5 CPU-s for the dearest count of 54 TB.

So all 4,800 searches of the rig, and their 1,600 narrowed forms, were counted in one volume of 64 and ranked by cost (`index/examples/volumes.rs`). Every count was checked against the rig's scan.

## What was at the top

| Kind | Cause | Cure |
|---|---|---|
| Booleans and common phrases | Up to 1,250 look-ups in each segment's map. In a node each was a call to the page cache, and a read if the page had left memory | The map is held in one piece, and searched in batches. Phrases have a set from 1,024 positions, not 2,048 |
| Rare phrases | A gram of four words was never split, and some have 100,000 positions. Those were read whole, or left to the segments | Grams have up to six words |
| Boilerplate | A request for every two or three tokens | Two windows prove a passage |
| A common phrase in a field | A heavy key had only its set, so segments counted it from their long lists | Tallies by side, and sets in aliases |
| A passage in a field | Links knew no fields | A rule on their marks |
| By service | The API adds the phrase `@service.name:…`, so that directories can rule segments out. A resource holds it, so each column turned origins into slots: 4 ms | Volumes take that phrase away again, since they have labels |
| Real passages with an id | Columns left rare ids out, so they could neither count such a passage nor rule it out | A column keeps all ids if they are few |

**The 25-33 million cached pages of a burst were mostly a fault of the counter,** which took each use of a footer for its 300 pages.
**Targets, keys of kept results and the wire are not dear.** With its blocks cached, a stored count of 2,060 segments took 5.6 CPU-ms by its answer, and 21 with all else that three nodes did. With reads, of which the median was 53, it took 58. So requests are what is left, and none of that was changed.

## What it costs now

Each cell is the mean, and then the most. Requests are for the volume, and the rest for one segment. They include the segments that were left to count alone.
*Generated* is a segment of 13.9 GB in 273,000 spans. *Real* is three of 0.9 GB, of public traces. Columns repeat those, and share no result. A search is counted only in the segments that directories would pass.
Both builds are optimized, and ran one after the other on a machine with four times too much to do. The times leave out the requests' own CPU, and before the changes also that of the page cache.

| Generated | Searches | Requests before | now | KB before | now | µs before | now |
|---|---|---|---|---|---|---|---|
| common phrase | 800 | 1.0; 2 | 1.0; 3 | 0.3; 28 | 0.4; 29 | 13; 350 | 7; 379 |
| rare phrase | 498 | 4.1; 192 | 2.1; 4 | 21; 623 | 6.8; 30 | 63; 1,187 | 41; 171 |
| boolean | 758 | 3.2; 6 | 3.2; 6 | 27; 66 | 26; 66 | 108; 806 | 80; 363 |
| boilerplate | 152 | 55; 220 | 4.4; 145 | 18; 74 | 1.7; 56 | 65; 182 | 35; 117 |
| common phrase, by status | 51 | 1.2; 2 | 1.0; 1 | 12; 20 | 0.5; 3 | 156; 413 | 23; 190 |
| boolean, by status | 120 | 3.3; 6 | 3.2; 6 | 27; 57 | 25; 57 | 207; 1,107 | 97; 279 |
| common phrase in `@tool` | 84 | 48; 128 | 2.0; 2 | 168; 1,425 | 1.5; 4 | 7,448; 42,023 | 9; 111 |
| in another field | 70 | 41; 192 | 2.9; 66 | 134; 1,221 | 5.9; 337 | 6,016; 33,518 | 236; 15,390 |
| boilerplate in `@tool` | 11 | 471; 1,216 | 4.0; 4 | 181; 401 | 1.8; 2 | 957; 1,303 | 26; 51 |

| Real | Searches | Requests before | now | KB before | now | µs before | now |
|---|---|---|---|---|---|---|---|
| common phrase | 200 | 1.1; 3 | 1.1; 3 | 0.5; 4 | 0.5; 3 | 26; 326 | 23; 387 |
| rare phrase | 197 | 1.9; 5 | 1.8; 5 | 2.5; 39 | 1.3; 4 | 65; 298 | 62; 290 |
| boolean | 200 | 2.4; 5 | 2.5; 5 | 4.8; 16 | 4.9; 16 | 69; 360 | 57; 345 |
| passage that all three have | 128 | 113; 300 | 91; 248 | 79; 238 | 64; 195 | 483; 5,149 | 295; 3,510 |
| that one or two have | 18 | 316; 1,746 | 117; 236 | 552; 5,642 | 168; 435 | 1,386; 11,081 | 191; 698 |
| passage in `@tool` | 14 | 1,252; 4,417 | 54; 220 | 982; 5,852 | 31; 142 | 2,741; 18,694 | 85; 444 |

So a real passage takes 1.4 requests a segment in volumes of 64, and 3.9 at most. By *arithmetic*, with ten counts of each kind over 20 TB in 66 volumes and single columns,
a burst's counts take 4,500 requests, 0.5 GB and 1.7 CPU-s in their columns. The requests' own CPU may be 2-3 s more, and young segments come on top.

**Columns pay for it.** One of generated input stores 16.0% of it, for 13.3. One of real traces stores 4.9%, for 3.4. Side by side on a segment of 4.8 GB, making one took 39 CPU-s for 36, with a survey.

## The changes

| By itself | Gain | Cost |
|---|---|---|
| Grams of up to six words | The row of rare phrases | With sets in aliases, most of the 2.7 points (*guess*) |
| Windows | The row of boilerplate | About 27 bytes for each of 110,000 positions. The lists of shared text are gone |
| Tallies by label, for sets of 2 KB | 12 KB to 0.5 under a filter | About 230 bytes for each such set |
| Tallies by side, for keys of 1,024 positions | 7 ms to 9 µs in a field | Most of the added CPU (*guess*) |
| Reading only the secret; a set's open word in a register | Booleans 97 µs to 70, and common phrases 10 to 5.5, on a quieter machine. A cold segment's sets need one page of it, for a footer of 2.4 MB | Four bytes a column |
| All ids, if a segment has 5 KB of input for each | Of 54 real passages that no column had, 49% were left to the segments, and now none. That was 503 requests a volume, and is 126 | 0.2 points of real input. Generated segments have twice too many |
| A page's bounds take a second round, if that is cheaper than the segments that may lack the passage | With all ids, 59% of those passages passed in vain, and now none | 75 requests a volume for 10, on real traces |

### Windows

Every position of shared text has a record under its last six words, with a polynomial's value over the text before it. So the first and the last window of a passage prove all between them, however long.
The base is the column's secret, since anybody could otherwise make two texts agree. A false match then needs both windows at the right distance, and a chance of under one in 10^15.
A record also lists where else its window is, if that is at 16 places at most. That bounds the count from above, so no list is read.

The windows' keys are hashes of six classes, and are not encrypted. Like the directories' runs, they outlast an erasure.

### Fields

A column's *sides* are `@input`, `@output`, `@tool` and its 13 fields with the most text. Sets in all of them would have stored half as much again (*arithmetic*), so they only have counts.
Heavy keys have sets in the three aliases too, since booleans and dead rows need those, and nothing else has their positions.

A path of links may spell a passage in a field that was not asked for. But if no walk parts from it, every walk through its start follows it to its end, and likewise backwards if none joins. So only paths with both marks need recipes.

## In nodes

Three nodes had 520 segments of real traces in volumes of 16, on four overloaded cores, before columns kept all ids. All 901 answers were right, and none failed, where [4 of 50 passages had](rig-volumes.md).
A passage's count took 4.2 requests a segment, for 9. Its pages still took 396 requests at the mean, and the dearest read all segments. That led to keeping the ids.

## At full size

A run of `1d85b2c6` had all of this but the ids, on hosts that withheld a quarter of a core. **The aims were missed.**

| The 60 counts of four plain bursts | Aim | Before | Now |
|---|---|---|---|
| CPU-s, by the nodes' counters of scans | 5 | 25-49 | 12-31 |
| Thousand reads | 12 | 16-41 | 7-22 |
| GB | 0.6 | 1.0-2.4 | 0.8-2.9 |
| The dearest, by its answer: CPU-s; reads | 1.5 | 26; 28,700 | 5.7; 16,900 |
| The slowest, s | 0.6 | 8.6 | 11 |

The slowest spent 10 s being refused, and 0.5 s in its last try. The burst with 31 CPU-s and 2.9 GB had a page that was tried three times; by their answers, counts took 12-16 CPU-s and 0.8-1.2 GB in each burst.
Those answers include their pages. A boolean took 280 µs a segment, where the index alone takes 80 here, and a stored count 80 µs. The two passages with 10,000 and 17,000 reads fit boilerplate with a seam, which is inferred from their 160-200 requests a volume.

## Tried, and not kept

| Option | Why not |
|---|---|
| Coding a set by whether each slot follows the one before, with a mask for each column ([experiments/counts](../experiments/counts/README.md)) | We had guessed 40% fewer bytes. Over 325 sets of booleans, 12.1 KB became 10.9 with Rice codes, and 10.1 is the least for that model. So **booleans stay at 2 KB for each GB,** which is 0.4 GB a burst |
| Huge pages for a column's table of words | 147 CPU-s became 104, in two runs under different loads. But nodes turn them off for the whole process |
| Skipping frequent phrases that a sample of their next words rules out | It is kept, but its gain was lost in the noise. A column's time is spread flat over misses of the CPU's cache |
| Flags in windows that say which links exist | On paper: 30 requests for 145, and a round more, for the 2 of 152 boilerplate passages that have a seam |
| Merging single columns in two steps | A boilerplate passage now costs a single column three requests, like a volume. All single columns are about 2,000 requests a burst (*arithmetic*) |

## What is left

- **Boilerplate with a seam is now the dearest plain count,** at up to 145 requests a volume. That was one passage in 400 in the example, but two of 40 at full size.
- A heavy key in a field that is no side goes to the segments, at 15 ms each. So does one in a boolean, unless its field is an alias.
- A common phrase under a filter takes 23 µs, which is three times the plain one, since it opens the segment for its labels.
- A word that only resources hold still costs a pass over a segment's rows.
- Booleans in segments with replaced or dead rows read the table of slots. That was tested, and not timed.

## Wrong guesses

- **Resources were taken for the cause of the dear booleans,** since their pass over the rows takes about as long. It was the map. They were the cause only under a service, which the example did not show until it added the API's phrase.
- **The rig's example had hidden the map's cost,** since its cache was a list of slices with no lock and no disk.

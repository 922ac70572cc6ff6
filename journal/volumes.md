# Volumes: a count reads one range for each key and 64 segments

## The problem

[At full size](full-size.md) a burst's 60 counts took 200 CPU-s, 300,000 requests and 12-23 GB, and one count alone read 11 GB. They should take about 15 CPU-s, 25,000 requests and 1.2 GB.
A count is linear in the segments, and each cost it long lists and a request or more. [Format 7](format-7.md#volumes) planned short lists, laid side by side. This is how that was built, in `index/src/volume/`.

## What it cost then

[The dearest counts](dearest-counts.md) has what was changed afterwards, and today's figures.

`index/examples/volumes.rs` repeats a column 64 times, works each one out by itself, and checks every total against the segment's own count and a scan's. None of 600 searches differed, on either segment.
*Generated* is 11.0 GB in 218,000 spans, and *real* is 3.8 GB of public traces in 407,000. Requests and bytes are counted as the engine reads, with the segments' essentials and the volume's index cached.
**Times are of the profile `quick`, on a machine with four times too much to do.** That profile packs bits without SIMD, so they only compare with each other. They leave out the requests' own CPU.

| Means for one segment: requests; KB; µs | Generated, alone | In a volume | Real, alone | In a volume |
|---|---|---|---|---|
| common phrase | 0.12; 7.8; 276 | **0.02; 0.2; 6** | 0.84; 63; 596 | **0.02; 0.4; 28** |
| rare phrase | 2.0; 86; 252 | **0.03; 8.2; 41** | 2.2; 94; 603 | **0.03; 5.5; 135** |
| boolean | 2.8; 150; 1,272 | **0.30; 28; 121** | 2.6; 69; 2,321 | **0.04; 19; 172** |
| passage in 300 spans or more | 5.7; 141; 1,005 | **1.05; 20; 72** | 97; 9,108; 24,526 | **2.8; 210; 1,872** |
| other passage | 6.4; 134; 939 | 4.6; 153; 669 | 48; 2,445; 8,018 | 9.4; 459; 2,258 |

- "Alone" is a segment of format 7, with slots. The figures for volumes include the segments that were left to count alone.
- Those are 6% of the generated booleans, which have a rare id. Here every column was asked, but in a node the directories keep most from that. Without them a boolean takes 0.04 requests and 22 KB.
- The last row supposes that a rare passage is in all 64 segments. It is in one or two, and then goes to those.
- Words, phrases and booleans took one round, and so did 19 of the 20 generated passages in boilerplate. Real passages took two, and a few three. A segment alone takes two to six for a passage.
- Real passages take 6.5 requests in all, against an aim of ten and 70 in a segment alone. No result is shared between columns, so aliases gain nothing.

By *arithmetic*, with ten counts of each kind over 1,800 segments and a fifth of the passages in boilerplate, a burst's counts take **5,500 requests, 0.6 GB and 3 CPU-s** in volumes of 64.
Narrower volumes take more requests, and the newest segments are in none.

| | Generated | Real |
|---|---|---|
| Stored, % of the input: a column; in a volume | 12.8; 12.4 | 3.5; 3.4 |
| The index, which is cached: a column; a volume | 0.0061; 0.0018 | 0.0032; 0.0005 |
| Making a column: CPU-s; with a survey; MB claimed; % of the input read | 63; 80; 968; 9.3 | 8.7; 11.4; 250; 3.1 |
| Transposing: CPU-ms for each MB written; MB claimed | 1.1; 103 | 1.1; 103 |

A column takes 5.7 CPU-ms for each MB of generated input in that profile, where the design allows 3. **A release was not timed.** Its longest step took 0.2 s, in the sort of its links or in the example's own store.

The three sets of real traces were also made three segments of 1.3 GB, with the vocabulary of one. All counts were right, and passages took 3.6 requests for 12.9. Common phrases read 13 KB, since two columns were misfits.

## The decisions

**One sorted map, from a key and a column to bytes.** A word's or gram's set, size and lists are neighbouring keys, called tiers, and not fields of one entry.
So transposing knows nothing of their meaning, any need is one range, and the rig can make any block from its originals. A column is a volume of one, with the same reader.

**A gram's key is the heavy gram that it extends, and then the new word.** That is the order in which splitting makes them, so a column streams out. The prototype held its 1.5 GB and sorted them.
Only the words wait in memory, since hashes order them.

**The cipher's key comes from the segment's secret and a nonce of the column,** and not from the volume's id as planned. Transposing then copies ciphertext and needs no segment.
Opening 64 footers and making 64 keys is within the 6 µs of a common phrase. A seal in the index tells a wrong secret, so that gives no count, and not a wrong one.

**Prices decide between a volume and its segments,** before each round: the bytes and requests that the index foretells, against 256 KB for each open segment, or 1 MB for a passage.
After a passage's first round the price follows the slots in doubt. That took generated rare passages from 340 KB to 153, and real passages from 5.0 requests to 6.5. The number of places foretold nothing: one place cost a real segment 8 requests or 67.

### Passages

| Generated boilerplate, for one segment | requests | KB |
|---|---|---|
| The whole lists of all tokens, and links: the plan on paper. Measured on one passage, and as 340 KB on rare ones | 6.3 | 822 |
| First the lists of *shared text* alone | 1.25 | 60 |
| and its links before the whole lists, if most slots are sure | 1.15 | 24 |
| and heavy words of 8,192 positions | 1.05 | 20 |

The plan on paper would have read 2-5 GB for one count of the largest team. So each list has its positions in text that many traces hold once more, which is a thirty-second of the stream at most.
Those few positions prove matches. Three cheap windows, from whole lists, bound them from above. If both agree, the count is exact after one round.
Without links a straight path is sure only if its owner holds it in one run. So shared text leaves out the places where some owner's runs touch or overlap.

One passage in twenty had a seam in 132 of its 9,398 slots, and fell through to the whole lists. That is why links come second.
On real traces the first round settles few passages, since their copies lie in pieces that one trace holds. Links and whole lists then do, and recipes the few slots whose walks join and part.

### Frequent phrases

One boolean in twenty took 1-5 ms a segment, which is 0.3 s for a volume. Each had a phrase with thousands of positions and no key of its own, such as two light words that always go together. Each position is a look-up in the map.
Now any phrase of up to six words with 2,048 positions has a set. The mean boolean went from 237 µs to 124, and the dearest from 4,695 to 463. A later run without them gave 179 and 2,697. That stores 0.26% of the input, and added 30% to a column's CPU.
It then came to share the splitting's look at each word's neighbours. The machine was too noisy to show that gain.

### Smaller things

| Change | Gain | Cost |
|---|---|---|
| Heavy from 8,192 positions, not 16,384 | rare phrases 16.8 KB to 8.2, booleans 26.5 to 22 | 0.7% of the input |
| A set's gaps and lengths in frames of their own | sets that booleans read: 4% shorter, and 14% on real traces. We had guessed 18 | none |
| One column at a time, unless it waits for a read; and a long block of the map read alone | the most that a generated boolean claimed: 268 MB to 6 | none seen |
| Windows at over 1,024 places are not looked up | bounds of rare real passages: 2.1 ms to 0.4 | weaker bounds for those |

## At full size

The first run had 105 volumes in its largest team, and no wrong count. Most counts cost what the example had said. But the scans of four bursts took 18,000-197,000 requests, 1.4-9.1 GB and 35-124 CPU-s each, since one or two counts in each were far dearer.

| A count | Requests | GB | Volumes left it |
|---|---|---|---|
| a boolean, over 1,356 segments, with no ingest | 67,000 | 1.9 | next to nothing |
| a rare phrase, over 2,285 | 21,000 | 0.4 | next to nothing |
| a boolean, over 6,836 | 146,000 | 6.1 | all its segments, by the counter of misses |

**Both causes are inferred from counters and the code.** The run kept no queries, and neither was reproduced.

1. **A third of the maps were only on disk.** A node planned 4.4-5.5 GB of tables, and its memory kept 3.2, which went to all tables of the newest segments. The example had supposed that every map is in memory.
   A volume's count then asks the disk for thousands of scattered pages at once. After 100 ms in its queue, each went to the store alone, which fits their 18-28 KB a request.
   Now all maps are fetched before any segment's other tables, and what was fetched last leaves memory first. Footers and maps are about 2.5 GB. A scan also waits for the disk for a second.
   The price is that a page in an old segment reads its slots and row origins from disk.
2. **Any word of 20 letters was taken for an id,** and left out if it was rare. Under `OR` or `NOT` the directories can't spare a segment for it, so the whole team is counted alone. Now only words with a digit are left out.

## Weighed and not built

| Option | Why not |
|---|---|
| A verdict on a piece's hash, for all segments | It takes a round for the text and one for the hashes, and settled 8% of real visits |
| Hashes of every six tokens of shared text | A third of the requests, but 20 bytes a position against 4, and a second kind of list |
| Links in the first round | 110 more requests for each volume, to spare one passage in twenty a round |
| All ids | Six million keys a column, and no two columns share them. A rare id under `OR` or `NOT` therefore goes to the segments. Ids in shared text are kept |

## What is left

- An alias in spans without roles, prefixes and equalities are counted in segments. Volumes only bound them.
- Dead rows void a set's size, so a live team's common phrase reads its sets. That was tested, and not measured.
- A team whose segments differ in turn gets a new vocabulary each time, and its columns stay single.
- A real passage can hold 128 MB of lists and links, and more in the columns that wait for recipes.

## Wrong guesses

- **Our first baseline for passages was three times too dear.** The example's store forgot what a search had read, and a segment's search reads ahead into the cache.
- **The first random test never turned onto a line that it had left.** Of twelve faults that were put in by hand, that one went unnoticed until its messages had equal lengths.

# Pages from the row map

## The problem

At full size the nodes filled their disks with 0.4% of the input, and read it again whenever work moved. A page needed a segment's holders to find the rows
of its matches, and a count needed its row map. Both were fetched ahead, which is 0.18% of the input, and 0.56% of real traces.

Figures are of one segment on one thread, read in the engine's pages with its gaps ([`experiments/anatomy`](../experiments/anatomy/anatomy.patch)). They are exact, and leave out the directory's round.
"Generated" is two segments of the rig, of 10 and 11 GB, with 2,400 searches each. "Real" is 3.8 GB of public traces, with 1,800. Every count equalled a scan's, and every page the one that the holders gave.

## What is held

`Segment::essentials` names the footer, the row map, the row origins, long tables of field names, and the labels. Searches mark only those as tables for the cache.

| % of the input | footer | row map | row origins | labels | **held** | the record's bound | holders | traces |
|---|---|---|---|---|---|---|---|---|
| generated | 0.019 | 0.050 | 0.009 | 0.002 | **0.080** | 0.134 | 0.093 | 0.011 |
| real | 0.011 | 0.192 | 0.032 | 0.011 | **0.245** | 0.363 | 0.286 | 0.024 |

The ledger's record does not say whether a segment has a map, nor how long that is. A prototype took a footer of 1 MiB for the sign, which missed the real segment.
Now the footer says it, and the record gives a bound: the length of the tables that were held before. That bound holds by construction, since a segment whose map is longer than its holders
holds the holders, and is searched by them. I had thought that rare. But one of the tests' corpora, with short distinct values, has a map of three times its holders.

The table of traces was held at first, on a guess that it was tiny. Without it, opening a trace takes a round more the first time.

## What a page does without holders

The map knows who holds a position, but not in which field or run.

1. **A phrase of up to six words** in any field matches for whoever holds its last word. It takes its rows and its place from the map.
   That place may be in a lead, which repeats the words before a run. The snippet then walks back along the recipe. Each row gets its first match in the stream, which is seldom a lead's.
   A node of 0.4.0 can't do that, which I saw only late. So a hit that leaves without its snippet has its place moved first.
2. **A passage's candidates** were only ever possible matches, so the map says as much of them as the holders did. The rows' recipes settle them, and a page reads those anyway.
   Holders are still read if the candidates that they could rule out have more than 128 rows.
3. **A phrase in a field, or of seven to twelve words,** takes the first 60 to 200 rows that may match from the map, and settles them by their recipes. The rest of the wave reads holders only if those don't fill the page.
4. **A count** reads a passage's holders in the same round as its text.

The prototype guessed a passage's rows and read them beside the holders. That needed the page's order, guessed wrongly for the oldest, and took 28 requests for 20. Step 2 needs no guess.

| A top 20: share with two rounds; mean KB | 0.4.0, holders cached | 0.4.0, not cached | steps 1 and 2 |
|---|---|---|---|
| generated id | 100%; 199 | 0%; 208 | 100%; 199 |
| rare phrase | 95%; 825 | 0%; 1,065 | 95%; 825 |
| passage | 92%; 597 | 0%; 793 | 80%; 730 |
| common phrase | 100%; 630 | 0%; 2,677 | 100%; 630 |
| boolean | 99%; 823 | 0%; 3,677 | 99%; 823 |
| real rare phrase | 91%; 537 | 0%; 3,403 | 90%; 537 |
| real passage | 23%; 2,716 | 0%; 5,953 | 20%; 3,680 |

Counts of ids, phrases and booleans read just what they did. A passage's count read 193 KB for 110, and a real one 9.1 MB for 7.3, all of it holders. [Better windows](passage-windows.md) took both below where they began.

## What it costs

The main job has no fields and no phrases of seven to twelve words, so its searches hid this. These are real phrases, in a field or cut from passages.

| Mean rounds; KB | 0.4.0, holders cached | without step 3 | with it |
|---|---|---|---|
| top 20, common phrase in the input | 2.0; 227 | 3.0; 6,082 | **2.1; 477** |
| rare phrase in the input | 2.0; 588 | 2.9; 3,493 | 2.5; 1,689 |
| common phrase in the output | 1.9; 811 | 2.9; 6,666 | **3.9; 5,434** |
| rare phrase in the output | 2.0; 837 | 2.9; 3,714 | 3.4; 3,398 |
| nine words | 1.9; 569 | 2.5; 1,755 | 2.0; 1,047 |
| count, common phrase in a field | 1.0; 94 | 2.0; 5,998 | the same |
| count, nine words | 1.6; 1,148 | 2.3; 2,246 | the same |

Step 3 loses a round where the field has few of a phrase's matches, and I kept it for what it gains elsewhere. **A count in a field, and a page in an unlikely one, read up to half of a segment's holders from the store.**
The cache keeps those like any other block, so a node with room pays once. A node without room did not hold them before either. Only a map that knows fields mends this, as in [format 7](format-7.md).

A segment with nothing cached still takes four rounds: the footer, the lists, the map with the row origins, and the hits.

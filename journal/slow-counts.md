# Why counts waited

**Scans yield to a delay only in proportion, a short one passes the window and the pool, and a count asks the directories where deleted traces are.**

## The problem

[At full size](limits-at-full-size.md) the slowest counts took 2.3-5.2 s, against a goal of 0.6. Most of that was a wait for the store, though it answered in 30-100 ms. Under faults the largest team's took 10-30 s, nearly all in refusals.
The causes below come from the answers' figures in the main run, and from each node's counters in the run with larger bursts. **No mend has been timed at full size.**

| Seen | Cause |
|---|---|
| Within two seconds of a burst's start, the window was at its least of 0.5 MB on a tenth of the nodes, and they took in 1-5 MB/s. Those were the nodes with the least idle CPU | It shrank for any read that was 15 ms late, whatever had made it so. A boolean needs 2-15 MB of one node, in reads of 0.3-1 MB, so those went one at a time |
| Two counts of absent words spent 2.2 s on 16 reads of directories | The window's headroom was for teams that held little, and their team had a boolean under way |
| Half of the 60 slowest counts also waited 0.4-1.5 s for the CPU, of which they need 6-20 ms on a node | A count ends with the busiest of 80 nodes. There the threads of low priority get next to nothing beside the tunnel and the event loop |
| Five counts took one read of 15 KB for each segment, and 6,000 in all | A deletion was not buried yet, so every column looked for its trace |
| Two passages took 10,000 and 17,000 reads | Boilerplate with a seam read the links to every token |
| Nodes went silent for 0.5 s while one page pulled 50-150 MB/s | A page passed no window until it had had 512 MB |

## The changes

Times are simulated (`engine/tests/engine/scans.rs`), with a store of 30-100 ms.

| By itself | Gain | Cost |
|---|---|---|
| For 2.5 s, scans keep 1 MB over the share by which reads are delayed, and 4 MB at most. The node's own delay is left out | Beside pages and a delay of 30 ms, 7.1 MB/s became 33. At 60 ms, 4.5 became 10 | The pages' median beside scans on a narrow link went from 282 ms to 313 at 15 MB/s, from 263 to 286 at 40, and from 333 to 338 on six nodes that share 100. Their slowest went from 363-456 to 343-585 |
| A quarter of the window is for scans that have asked this node for under 512 KB, in place of the headroom | Six reads take one round behind their team's long ones | None seen |
| While no page waits, one thread of the front takes scans, for 250 ms of each core | A burst of scans goes before writes | Those writes wait as long. Over time scans get a fifth this way, which is less than their share |
| A page's reads pass the window once it has asked one node for 8 MB | Not measured | Of 2,700 pages in the main run, 9 read over 16 MB on all nodes together. They will be slower |
| A count asks the directories which segments may hold the deleted traces, and tells only those | On one real node with 160 segments, a count just after a deletion took 15 reads and 11 CPU-ms, for 161 and 26 | A look into each directory |
| A window of shared text says how many of its last positions no link leads to | A seam costs the tiles and up to six links, and not a link for each token | A round more. The three bits were free |

### The least window

A delay that the node's own reads cause shrinks with the window, and any other does not. The two can't be told apart without sending less. So the floor falls as the delay grows, as in TCP Vegas: if the delay is the scans' doing, under 1 MB of theirs stands in the queue.

| Option | Verdict |
|---|---|
| That floor for good | Six nodes that share a link each keep their queue, and pages took 394 ms for 219. Counts need it for a second or two, so it ends after 2.5 s |
| A floor of half the size | 11.5 MB/s at 30 ms |
| The floor, with only reads beside 0.5 MB counted as calm | The usual time then never rose, and a lone scan on slow connections took 12.5 s where its link needs 5.2 |
| A larger start, from what the link has carried before | Not built. Nodes that share a link have each had all of it at some time |

### Links

We had planned a mask for six positions on each side of a window, and a rule that distrusts two seams in one tile. Reading all of a tile's links up to the last that is marked needs neither: a path that turns there has had every link before its turn.
That takes a number from 0 to 6, which fits beside a print. A column with 0 everywhere reads all links, as before.

## Wrong guesses

- **The scans' door does not weigh a count by its segments, or at all.** The refusals came from two or three nodes that were short of CPU, at their [lines](bugs/bug-413-refused-after-the-work.md) or after 1.9 s of waiting, while their doors were nearly empty.
- **The read for each segment was taken for a cipher's secret.** It came and went with no regard to the query. Deleting a trace that does not exist brought it back: 160 reads for 160 segments.

## What is left

- **A stand-in reads 2.4 MB of footer for each segment** if the count needs the map, which is 150 MB for a volume. That fits the counts of small teams with 58-160 MB in 8-11 rounds. One node had no weight for 13 s of one burst.
- One searcher's refusal still fails the whole count. Its retry takes over the other parts.
- Booleans take in 2 KB for each GB, which is [near the least for their model](dearest-counts.md#tried-and-not-kept).

# A page from twenty tails

## The problem

On the live team, a top 20 took 57 ms of CPU on all nodes together, against a goal of 6 (`growth --sizes 12GB`, a loaded machine, a build without
inlining). Booleans and common phrases were the dearest, though they read no segment. [tail.md](tail.md) had timed one tail, and found a common word at
0.1 ms. But the largest team has twenty, with 550 MB of text and 90 million tokens in all, and half of its queries are neither very common nor very rare.

To see that part alone, a program built twenty such tails (4,000 traces in progress, 43,847 spans) and put 600 of the burst's queries to them as a
coordinator would, on one thread. Every variant gave the same hits. The machine had a load of 40-60, and a run varied by about a fifth.

Its profile had two peaks:

- **34% scanned the stream.** The sketch had one hash for a single word, with a quarter of its bits set. So any word that the tail had at all cost a
  quarter of the stream.
- **41% looked for holders**, by going through every run of every span.

## What each step gained

Mean CPU-ms of all twenty tails for one search:

| | boolean | common phrase | passage | rare phrase | all six kinds | a count, all kinds |
|---|---|---|---|---|---|---|
| before: seven tails for 20 hits, then the rest up to the twentieth | 25.5 | 10.3 | 6.2 | 7.6 | 8.3 | 17.7 |
| only asking each tail for three hits | 23.0 | 7.3 | 9.4 | 6.8 | 7.8 | |
| links, holders by stretch and the search span by span, asked as before | 5.8 | 3.0 | 0.7 | 2.4 | 2.0 | 11.0 |
| those, asked for three hits each | 4.1 | 1.3 | 0.7 | 2.8 | 1.5 | |
| and a sketch of the last, unfinished group | 3.7-4.7 | 0.9-1.2 | 0.7 | 0.6-0.8 | **1.0-1.25** | |

Counts take the general search, so their column is the gain of links and holders alone. Asking for fewer hits gained nothing by itself, because
the general search finds everything in a wave of rows before it looks at one.

| Also tried | All kinds | |
|---|---|---|
| two hits from each tail; four | 1.14; 1.46 | Two makes 3-5 more calls, and a call costs more than that saves |
| a phrase stops scanning after a quarter of the cost of finding it everywhere, not all of it | 1.49 | Common phrases then list thousands of anchors that the page never needs |
| finding it everywhere at once up to 256 links, not 64 | 1.02 | No difference |

## Links, and what they cost

| Index of a word's positions | For each token | Why not, or why |
|---|---|---|
| Lists | a scattered store, and growth | The write path is the other half of the machine |
| Three hashes for words in the sketch | two scattered stores | By arithmetic 2.5% of the stream is still scanned in vain, and each true block costs 16 KB |
| A link to the last equal term | one store in order, and one in a small table | Chosen. It also gives the newest first |

Building the tails took 10.2 s before and 9.6-10.4 s after, since the sketch no longer has single words. **They take 28% more memory** (1,832 MB for
1,428). On nodes of 1 GiB, where memory ends an extent, extents are that much shorter.

The search span by span is a second way to evaluate phrases and booleans, which we would rather not have. Teaching the general search to leave a phrase
unsettled for all rows would have spread over its planner, its findings and its checks, for the sake of one reader. The direct one has a bound of
about 1.5 ms, and past that the general search starts afresh, so it needs no pauses and no claims of memory.

## Marks

With the tails cheap, an absent word still took 13-23 ms on the loaded machine. A profile with call graphs had **a fifth of that in encoding and
decoding marks.** A mark names a copy by its key and sequence number, and twenty tails overlap in both, so each was sent nearly all of the team's several
hundred. Each was also sent a sequence number for each of its batches.

A tail is now first asked without marks, and told only which batches are hidden. If one of its hits has a mark, it is asked again in full. With one span in a
hundred replaced, that is one more call for about a third of full pages. Segments get their marks as one string of bytes; asking them again could cost a round.
In `growth`, on a machine with a load of over 90, the two together took an absent word from 14.6 ms to 8.0. They were not timed apart.

**Wrong guess:** that sending directories' records to their keepers was the cost. It was under 2%.

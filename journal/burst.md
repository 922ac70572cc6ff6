# The burst: waves, hedges and the cold start

## The problem

`burst --size 15GB --segments 3000` had a top-20 p99 of 1.3 s, and 5.4 s with over a thousand refusals when the caches were
empty. The goals are 0.5 s and 1 s. We suspected the door's estimates after a start, counts that read whole segments,
prefetch, the loading of fingerprints, and thousands of new connections to the store.

## Mostly it was the machine

Those runs shared their cores with builds. In one of ours the nodes used 46 CPU-seconds and their threads waited 346 s for
a core. A cold run in that state sent 90,000 requests a burst, and half its searches were sent twice. With the
cores to itself, the same design at twice the data had a p99 of 418 ms, and about 760 ms cold, with 50,000 requests a burst
and no refusal. The door was not at fault. `burst` prints the wait for cores: read it first.

One suspect was real by reading alone. A writer that started loaded the fingerprints of every segment of a team, 64 at a
time and as a search, and pulled each small segment's tables into its cache on the way. It now loads new segments at once
and old ones 16 at each refresh, and caches none of the tables. This went in before the quiet runs, so its gain is unknown.

## Waves and probes

The figures below are from a machine of their own: 30 GB, the largest team at 3,000 segments and more, 8 cores, two bursts a
run. The variants took turns on one corpus, which grew a little with each run.

A page is found in steps (`read/plan.rs`): the tails; a *probe* of the newest segments beside the directory read; then
waves of candidates. The searches that set the p99 were those that needed a second or third wave.

1. **Wait, then widen.** With over 64 candidates, wait for the probe. The first wave has 52 segments, and every wave that
   was started is waited for.
2. **Wait only where it pays.** Wait for the probe only if it holds many spans and most segments are candidates. Give up a
   wave that can no longer change the page. Phrases of 4-8 words, whose keys often lie apart, start with 160 segments.

| top-20 p99, ms | running nodes | empty caches | requests of top-20s, running nodes |
|---|---|---|---|
| 1 (before bf9fbf0) | 418 | 767, 760, 674 | 25,400 |
| 2 | 404 | 743 | 27,600 |

We expected to save a round at the p99, and the gain is inside the noise, for 9% more requests. The second stays, since it
never waits for reads that can't matter, but these numbers would not have justified it alone. Three rounds of up to 100 ms
and one failed read are 400 ms: the plan is at the floor that the format sets.

## Counts and hedges

Counts are a tenth of the searches and 60% of the requests. We tried narrowing how many segments one request reads at once
on a node, and hedging a slow searcher later (`read/scatter.rs`), since a cold search passes 270 ms without being stuck.

| segments at once, hedge after | cold: top 20 | cold: count | running: top 20 | running: count |
|---|---|---|---|---|
| 512, 270 ms (kept) | 743 | 893 | 404 | 420 |
| 224, 450 ms | 644 | 1,960 | 414 | 745 |
| 128, 270 ms | 629 | 2,035 | 423 | 900 |

Narrower counts buy cold top-20s about 100 ms that they don't need, and take the counts to their limit of 2 s. A later hedge
showed no gain of its own, and a frozen node needs the early one.

## Large segments

With nothing cached, a large segment's tables each cost a round. Fetching them all when a search first comes to it (26aeec7)
moved the cold median from 251 ms to 197, but the p99 only from 707 to 696, and the segments differed a little between the
two runs (shared machine). It was taken back: it reads megabytes a segment and does nothing for the tail. That tail is rare
phrases of common words, which take up to ten rounds inside one segment, warm or cold. It is the next thing to fix.

## Two ideas for ingest that failed

They were measured together, three runs each, alternately, with `ingest --size 5GB --latency 12`.

- **Lanes of their own for spans over 1 MiB** (fe0bcd0). A lane takes one part at a time, so we guessed that the slow
  acknowledgments were small requests behind large spans.
- **Merging a quiet team's leftovers** (2b79734), if the largest of them would at least double.

| | stored | MB per CPU-second | acknowledgment p99, ms |
|---|---|---|---|
| without (kept) | 18.0-18.1% | 50-60 | 166, 226, 1,013 |
| with both | 16.7-16.8% | 43-48 | 381, 388, 469 |

A fifth more CPU for 7% fewer bytes is a poor trade where CPU is further from its goal, and an operator can ask for it with
`/v1/admin/compact`. The acknowledgments did not improve, though at 310-380 MB/s the cores were nearly full, which may have
hidden a gain. One 12-minute run with both had a p99 of 38 ms at 70 MB/s, against 103 ms at 100 MB/s without, so the lanes
deserve a trial of their own at a moderate rate.

## The frozen node and the harness

`burst` fails if an acknowledgment is 5 s late. With a frozen node it could not pass, because the client sent a third of its
writes there and waited 6 s before it tried another. For a short while the limit was raised to 11 s, which would also have
excused the cluster. Now the limit is 5 s again, and only a write that has waited 1 s on the frozen node, since it froze,
goes elsewhere. The slowest acknowledgment then took 1.3 s, so the delay had been the client's.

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

A page was found in steps, until one cost model replaced these rules ([planner.md](planner.md)): the tails; a *probe* of the newest segments beside the directory read; then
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

## Waves that were too timid

A later wave was sized from the rate of hits so far. When a page lacked one or two hits, that gave about 40 segments, again
and again, because matches come in clumps: `word NOT "common phrase"` made 15 rounds with empty caches. Now each wave is at
least twice all before it, so 3,000 segments take five waves at most.

A search for errors or slow spans had the same fault from the start. Directories know nothing of those filters, and one
generated span in fifty is an error, so a first wave of 52 small segments never filled the page. It now holds 1,000 spans
for each missing hit. On the same twelve searches the median went from 498 to 372 ms, and from 413 requests to 527. The
slowest did not improve. A directory key for errors would add little, since two thirds of segments of 50 spans hold one.

One passage in a burst of 1,800 read 1,520 segments for two matches. We guessed that its six keys all lay in boilerplate, and
tried giving two of them to its very ends, as the guards inside a segment do. On 2,400 passages that changed the segments
read from 60,319 to 60,423, and no search gained more than nine. It was dropped, and that outlier remains unexplained.

Paging was left as it is. Ten pages of a common phrase take 1.5 s on 3,000 small segments when no tail holds them, but that
is 150 ms a page, for the postings of a few more segments and then the snippets. Reading ahead would spend requests on every
search for the few that page.

## Large segments

On segments of 4-11 GB the top-20 p99 was 664 ms, and 1,563 with a node frozen. Rare phrases of common words took up to ten
rounds inside one segment. Most of the cure is there ([segment-format.md](segment-format.md)), and in keeping the tables
cached ([caches.md](caches.md)). Postings for frequent pairs came later ([pairs.md](pairs.md)). The plan changed
in three ways:

- **A segment counts once more in a wave for each 512 MiB of its text.** A wave of 160 is cheap among small segments, and
  gigabytes among large ones.
- **A searcher of a large segment is hedged after 600 ms**, not 270. The second searcher is cold and needs five rounds and
  megabytes, so the early hedge never won.
- **Tables are fetched beside a segment's first search.** We had tried that once (26aeec7) and taken it back: it moved the
  cold median from 251 ms to 197, but the p99 only from 707 to 696. That was the right result and the wrong conclusion. The
  rounds of rare phrases set the p99 then, and hid the rest.

The p99 was then 473 ms. Other seeds gave 395, and 553 with the store and the load on the nodes' seven cores, so the margin was
thin. Rare phrases still set it, at three or four rounds of which one read megabytes, until pairs were added.

## Recovery takes the burst's CPU

With empty caches, the first burst of a run had a p99 of 555 ms, and the second and third 1,395 and 1,788. Only the later
ones follow a restart with unsealed spans. Without ingest all three took about 510 ms. A cold burst makes 60,000-80,000
requests and needs half of eight cores. A restart or a failure also has every open extent sealed at once, and with ingest
that filled the rest. Searches then passed 1 s, and their clients sent them again.

Our first guess was an inversion of priorities. Express threads run above the pool's others and serve any team that is
behind, and the seals of 40 small teams are all behind. Keeping upkeep off those threads did nothing. The shares are fair
only within one pool, and most of a cold burst's CPU is outside it, in sockets.

So seals were made to stand aside altogether while a node searched many sources a second. [One rising priority](upkeep-priority.md) has since replaced that.

| top-20 p99, ms, of three bursts on 7 shared cores | as it was | with the change |
|---|---|---|
| no upkeep on express threads: empty caches, 480 searches | 642, 672 | 654, 933 |
| the same: a node frozen | 1,414 | 1,592 |
| **seals stand aside (kept)**: empty caches, 600 searches | 1,216 | 650 |
| the same: a node frozen | 1,439 | 1,444 |

Those runs are noisy. On a machine of its own, at 30 GB, the cold p99 went from 1,496 ms to 906, with another seed. That is
inside the goal, though one burst of the three took 1,076.

The wait ends when tails fill half their memory, and it is earned back only while the node is quiet, so a lasting load of searches
delays sealing once and not in proportion.

At first repairs waited too, and that cost more than we had thought. A node with a wiped disk was ready after 3.4 s at the median and
5.1 s at worst (`history --faults kill-all,wipe,kill`, six wipes), and it counts as failed until then. And every start renewed the wait, so
a crash loop piled up extents until writes were refused. The first cure exempted the seals of a team with a backlog. But that was judged
once, as a seal began, and an exempt seal could still queue for a slot or for memory behind those that stood aside. Now whoever waits
for a seal tells its node to hurry, which frees all of that node's seals: a starting node does, and so does a group's leader for an extent
that has lost a holder or a team with a backlog. The same wipes take 1.2 s and 2.4 s. Seals after a restart on whole disks, which is
the case above, still stand aside.

A frozen node gained nothing, because its row has a floor. The client waits 1 s on the frozen node, which alone knows of the
search, and then asks another. A fifth of a burst's searches do that, so the p99 is 1 s plus the 95th percentile of a search
with a third of its tables cold.

## A stall that we could not explain

In two of about thirty runs on a machine of their own, one burst stalled for 6-9 s, acknowledgments included, and the run
failed. No answer was wrong. Both were the first run on a new corpus, and in both the host reported that the machine's cores
had waited 60-95 s for its own, against under 3 s in the other runs of that hour. So we take it for the host. The same two
shapes, with new seeds, did not stall again. A first burst on a machine with a load average of about 60 also once stalled for
1.2 s.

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

## The builds before release 0.1.0

All of these are on 30 GB with 3,000 segments. Commit `8547c37` ran in turn with `2e816ba` (seed 9103), and was as slow, so the
code between them does not explain the misses. An earlier build, about `b364c0a`, ran once on the quiet machine, with `--seed 631`.

| p99 of top 20 / with a count, ms | `2e816ba`, shared | `8547c37`, shared | the earlier build, quiet |
|---|---|---|---|
| running nodes | 866 / 1,071 | 859 / 1,078 | |
| empty caches | 4,477 / 3,573 and 2,477 / 2,698 | 2,772 / 3,145 and 3,416 / 3,687 | 906 / 1,364 |
| a node killed | 2,548 / 4,333 | 2,565 / 4,687 | 1,195 / 1,590 |
| a node frozen (goals 1,500 and 2,000) | | | 1,415 / **6,488** |

The next two pairs of builds each ran in turn on running nodes, on the quiet machine. Small segments have no lists of pairs, and gain
nothing over `5d6e356`: with them the p99 was 3-7% higher in each turn. So **expect a top-20 p99 of 0.4-0.6 s on a quiet host, and up to 1 s
on a busy one**.

| three bursts | `--seed 862`: about `303ffe8` | `5d6e356` | on another day (`--seed 701`): about `5d6e356` | `baseline` |
|---|---|---|---|---|
| top-20 p99, ms (goal 500) | 462, 429, 455 | 445, 416, 427 | **610**, 473, 493 | 671, 610, 667 |
| p99 with a count, ms | 622, 543, 579 | 523, 556, 563 | 707, 569, 626 | 804, 718, 768 |
| store requests, thousands | 141, 148, 148 | 143, 146, 171 | 133, 129, 133 | 159, 159, 161 |
| CPU-seconds, ingest included | 49.1, 48.5, 50.0 | 47.4, 46.3, 53.0 | 47.5, 41.2, 45.1 | 57.4, 56.1, 63.8 |

In the run that took 610 ms, the host kept the machine waiting for 131 s of CPU. On the large segments the baseline did not finish.

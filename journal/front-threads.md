# Pages run in front

**A page's steps run on threads of full priority.** Calls to a node that lags are hedged at once, and a stalled writer no longer widens its team.

## The problem

At [full size](full-size-7.md) the slowest 3% of pages waited 200-560 ms for a CPU, on nodes with half a core idle. The kernel's counters of the early run say why. They are summed over 100 nodes, in seconds for each second.

| | loops ran | waited for a core | pool ran | waited for a core |
|---|---|---|---|---|
| ingest alone | 38 | 16 | 20 | 25 |
| the height of a burst | 41 | 39 | 37 | 115 |

The pool's threads have a tenth of the weight of the loop, of the tunnel and of the threads that read the disk. A page's step went to the loop only if it was its team's only one. So as soon as a team had two, they ran at a quarter of their speed, and it had more.
The earlier cure, which gave a burst of pages three turns for each of the writes', changed only their order on those same threads.

Reading the code found three more ways in which a page waited for a thread of low priority.

- **A tail's lock.** Tokio handed it to a write that then waited for its turn, with all of the tail's pages behind it. A write now lets go if it does not come within 2 ms, three times at most.
- **The cache's locks.** Each change of the plan, twice a second beside ingest, walked 300,000 planned pages under them. [Pieces](pieces.md) end that.
- **The link's window** shrank to half of its start whenever writes waited 5 ms for a turn, which they do in any burst. Only pages' waits count now.

## Options

[`busy_node.rs`](../experiments/scheduler/busy_node.rs) makes one node's share of the job from spins, with a tunnel, and runs it on the real scheduler on two cores. A page's part there has 1.2 or 4.8 ms of CPU.
The machine was shared with compilers. These are ranges over four runs of 10 s, side by side on cores that were changed round, at 1.05 times the median node's load.

| ms | pages: median | 90th percentile | writes: median | 90th percentile |
|---|---|---|---|---|
| Before | 10-13 | 21-29 | 17-20 | 40-69 |
| **Front threads** | 10-11 | 20-27 | 17-19 | 43-77 |
| And a thread of full priority that takes the loop's steps | 8-9 | 16-42 | 13-15 | 27-45 |
| And the pool takes the loop's steps, while pages come | 7-8 | 13-17 | 16-18 | 33-50 |

In that model the front threads alone gain little, and most comes from sparing the loop. So the last design was landed. Real nodes then said the opposite.

These are three nodes of two cores with 40-50% taken away, 40 MB/s of ingest, and four bursts of 300 (`fleet --slow-cores`). Each is **one run** of a release build beside compilers, and the later builds also have other changes.

| | before | **front threads** | and spared loops |
|---|---|---|---|
| Top 20s: the median in the last burst; the p99 of all, ms | 80; 232 | 28; 215 | 29; 209 |
| Their mean wait for turns in that burst | 7.9 | 0.2 | 0.3 |
| The slowest 3%: for the CPU; in transit | 24; 16 | 9; 13 | 14; 8 |
| Counts' p99 | 298 | 328 | **758** |
| Acknowledgments' p99 in each 10 s with a burst | 90-400 | 77-125 | **111-250** |
| Cores of the median node in a burst | 0.50-0.65 | 0.49-0.58 | **0.68-0.72** |

So sparing was taken out again, and is [a patch](../experiments/scheduler/spared-loops.patch). I blamed it for the CPU too, but a later build without it took nearly as much.
One build with a switch, with debug checks, then ran twice each way in turn.

| | not spared | spared |
|---|---|---|
| Top 20s' p99, ms | 451; 236 | 270; 216 |
| Counts' p99 | 733; 410 | **3,014; 1,479** |
| Cores | 0.86; 0.70 | 0.83; 0.78 |

So it helps pages and starves scans, which probably queue behind the writes' steps. A thread of full priority for the loop's steps might have both. It was tried only in the model.

| Other designs | Why not |
|---|---|
| Front threads, but pages still on the loop whenever their team is behind | It was worse than before: 107 ms against 52 at the 90th percentile, in one run at 1.2 times the load. Pages then met the loop's queue |
| The pool in the kernel's idle class | The best in the model when nothing else ran, with 13 ms against 56, and the worst beside compilers. On 20 real nodes against 20 others it cut the loops' wait in bursts only from 314 to 235 ms a second. A thread needs a privilege to leave that class again |
| All threads at full priority | [Tried before](scheduler.md): acknowledgments took 1.7 s in a large burst |

**A flood is not in front.** Pages may have half a second of each core beyond their part, and then take their turns as before. That part was first a quarter of the cores' time. On a loaded machine a test's flood never got so much,
and starved a scan for good. It is now half of what other work gets, and time counts only while there is none. This rule is all that is left of `precedence.rs`.

The spare thread at first still took a quiet team's page when the front was full, and so gave it the slowest thread. A test showed that beside compilers. The front has a spare of its own now.

The price is that writes and scans can wait for about two thirds of a second at the start of a flood.

## Hedges

A coordinator was hedged after 450 ms, and a large segment after 600, since a healthy call takes up to three rounds of reads. Two in five of the slowest pages had waited for that. A slow node answers pings in time, so it was never quiet.

Now a call that has not ended is followed by echoes on its connection. A node *lags* if one takes 50 ms, and four times what echoes usually take here. The call is then hedged, out of the usual allowance.

| Call | Hedged for a lag of | Before |
|---|---|---|
| To a coordinator, or for segments that another node has or can soon read | 50 ms | 450; 270 or 600 |
| For a large segment with one owner | 120 ms, since its stand-in needs two rounds more | 600 |
| To a writer, whose answer needs no reads | Its standbys are asked after 50 ms | 100 |

Hedging all calls at 250 ms would have read about 1 GB a burst for cold stand-ins, by arithmetic. Choosing coordinators by their past delays can't work, since a gateway sees six searches in a burst.

**The rule that nothing is done twice under load was not the cause.** In the last run it withheld 0.1-3% of a burst's second copies, and the store's queue 1-7%. It stays.

## Fan-out

In a run with faults the largest team's pages called 25 nodes at first, and then 57, 34, 36, 100 and 73, also for an absent word. That is the team's width.
A writer reported three times its share in 400 ms as a surge, and multiplied it by the number of writers. One that has stalled for a second gets just that from its sockets. The cause is from the code, since the run kept no widths.

A writer now reports no more than a mean over a second for each of the team's writers, up to eight. A stall and its backlog cancel in that. A team with one writer widens as quickly as before.
The ledger still follows what is committed, so a whole cluster that catches up gets more writers for some 20 s.

## The first burst

| Suspect | Finding | Change |
|---|---|---|
| Tails without standbys | The slowest of the first burst were the second team's, which has about ten writers. They spent 0.7-1.1 s in tails | Teams with six writers always have standbys, where it took sixteen. By arithmetic that adds 1.5% to the CPU of ingest |
| Handshakes | 1,120 dials in the first burst, then 631 and 273 | A node that coordinates a large team keeps up to 128 connections open, with an echo a minute on each |
| Old views | A view of a minute ago is sent only the records that have changed. The barrier took 56 ms of the slowest 1,425 | None |
| Keys that a gateway has not seen | About 7 ms at the median | None |
| Tables that are being fetched | A scan waited for those in the link's window, in each of its rounds ([bug 705](bugs/bug-705-slow-count-after-a-restart.md)) | They have room of their own |

The window's start of 1 MiB for each core stays. On a hundred nodes that is about what twelve stores deliver in a round trip, so a count that reads 587 MB must read less.

## At full size

One run had all of this but the front's own spare and the rule at the end of this file. It had that day's other changes too, and its hosts took four times as much CPU. So no gain is one change's alone.

| | before | now |
|---|---|---|
| Top 20s' p99 in three bursts, ms | 1,551, 1,156 and 736 | 732, 586 and 717 |
| The slowest 3%: for the CPU | 135-564 | 32-54 |
| In transit | 115-232 | 119-180 |
| For hedges and retries | 72-425 | 18-174 |
| Nodes that a page of the largest team calls for an absent word, without faults | 25 | 25, and 34 after the narrowed burst |

Transit is what is left: a loop still waits for a core 0.6 times as long as it runs. The earlier hedges also cost second copies, since both are paid from one allowance: 500-2,700 reads of a burst went without, where none had.
The first burst still made 3,424 dials, which were not looked into. Bursts of 1,800 and 3,600 fill the nodes, and took 6.6 and 12.7 s. No fault was run.

## The script of reloads

The script that showed the [reloads](one-plan.md) was run on eight cores beside compilers, where it asks for fourteen.

| Part | Result | Allowed |
|---|---|---|
| An idle minute of nodes whose tables don't fit | 0.00 GB | 0.2 |
| 15 s of ingest, which wrote only 0.3 GB | 0.07 GB | 1 |
| What a burst reads, for what its answers report; two runs | 1.44 and **1.61** times | 1.5 |

The last had 19.9 TB for the script's 20. Nodes of 1 GiB take no segment for full, so they want volumes of 16, and the rig refuses a layout with that many single columns.

Those nodes are overloaded, and six searches in seven are sent again. At half that size, a third of all bytes were of calls that had been dropped, and three tenths of tries that were refused, though later tries find some of those in the caches.
There were 436 hedges, while the store had a queue for most reads. So no late call is hedged then any more. **That did not mend it:** a build with debug checks then gave 1.55 and 1.54.

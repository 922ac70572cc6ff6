# What sets the time of a large burst

## The problem

On [slow cores](slow-cores.md), one build answered the burst of 2,160 searches at a p99 of [2.0, 5.4 and 11.6 s](against-0.2.0.md#a-later-build-alone). The goal is 2 s.
The spread has two parts: the searches' cost, and what the door added to that. [The last section](#a-door-that-keeps-the-cores-busy) changes the door. All figures before it are of the earlier one.

## The floor

One slow fleet got twelve such bursts, 15 s apart, while every node's metrics were read each second. Compilers had the machine's other half. No search failed, and none of the 1,689 that were checked was wrong.
The *cost* is the CPU-seconds charged to searches in the burst's first 7 s. The settings are explained [below](#what-was-tried).

| at second | setting | cost | floor, s | p99, s | refused at the door | after being let in |
|---|---|---|---|---|---|---|
| 50 | none | 6.2 | 0.25 | 0.28 | 0 | 0 |
| 110 | pass over | 7.2 | 0.4 | 0.59 | 0 | 0 |
| 65 | pass over, wider door | 7.4 | 0.5 | 0.65 | 0 | 0 |
| 35 | pass over | 8.5 | 0.9 | 1.6 | 176 | 0 |
| 80 | pass over small segments | 8.7 | 1.0 | 2.2 | 387 | 1 |
| 95 | none | 9.1 | 1.2 | 1.7 | 136 | 0 |
| 140 | none | 9.5 | 1.4 | 2.1 | 269 | 3 |
| 125 | pass over, wider door | 10.5 | 1.8 | 2.4 | 789 | 14 |
| 155 | pass over small segments | 11.0 | 2.0 | 2.9 | 754 | 12 |
| 170 | pass over | over 11.9 | over 2.4 | 7.5 | 1,605 | 454 |
| 185 | pass over, wider door | 13.2 | 3.0 | 4.6 | 2,134 | 137 |
| 200 | none | over 14.2 | over 3.4 | 9.7 | 1,875 | 757 |

While a burst arrives, searches get about 2.3 of the 5.8 cores, whatever they cost. So the floor is the cost divided by 2.3, less the burst's 3 s, plus 0.25 s for one search.
That subtraction is the spread: a cost that rises by half takes the p99 from 0.3 s to 2. The goal needs a cost of about 9, or 4.2 ms for a search. The cost grows with the corpus, and with anything that slows the machine.

Up to a cost of 11 the p99 is 1.1 to 2.1 times the floor. Beyond it, three things add to that:

- Hundreds of admitted searches run out of their 1.9 s, and are done again.
- The doors fall to their narrowest, and refused clients wait for up to 5 s. Four seconds into the burst at 170, the nodes used 4.4 cores, and searches soon only 0.9-1.1.
- The doors keep the pool's queue short, so nodes took themselves for unloaded, and sent up to 1,700 second copies a second.

## What was tried

| | result | kept |
|---|---|---|
| No second copy or hedge while searches wait at the door or are being refused | In a lasting overload, none of either in four periods of 7 s, against 0-565 copies and 36-136 hedges in three. The exception was 32 hedges in one period; those for quiet nodes remain. No gain in p99 was shown | yes |
| *Pass over* a searcher whose wait is over twice the median | No clear gain: on slow cores all nodes are full | no |
| A *wider door*, which narrows by half at most and gives hints 40% as long | 1.3-1.5 times the floor, where no setting gave 1.1-1.5 below a cost of 11. In a lasting overload it gave up to twice the refusals | no |

The two patches are in [`experiments/scheduler`](../experiments/scheduler/README.md).

I first took one hot node for the cause. In a burst of 9,000 on cores that were not slowed, one node used 1.8 cores and had the only queue, while the others used 0.7-1.7. It searched most of the segments.
The slow fleet has no such node. The run that was to test passing over on fast cores is void: ingest took 53 CPU-ms a MB, the nodes got under half of their cores, and searches failed with every setting.

## A slower machine collapses

In another slow fleet ingest took 45 CPU-ms a MB, where the first took 27. I did not find out why. The first burst, which had the old behaviour, was not answered before the next came, and neither were the others.
**Of 17,486 searches, 6,207 failed after 30 s.** The cluster answered 110-200 a second, and refused 70-130 more after letting them in. Ingest kept 82-96 of its 90 MB/s, with acknowledgments of up to 8.8 s. No checked answer was wrong.

The doors were at or near their least, which is 13 places with the headroom. My reading is that this is too many once the slowest writer leaves searches a tenth of a core. A lower least was not tried.

## Ten times capacity

With a corpus of 2 GB in place of 300 MB, a search costs more, and 18,000 connections can offer ten times the best rate. Each row is one run of `stability surge`. Compilers shared the first one's cores, and had the machine's other half in the second.

| | best answers a second | answered, % of that | ingest kept, % | its p99, ms | normal after | refusals: median; p99 |
|---|---|---|---|---|---|---|
| the goal | | 90 | 98 | | 5 s | |
| `4701e789` | 969 | **73** | 98 | 312 | 1 s | 6; 1,153 |
| with nothing sent twice | 1,315 | **73** | 99 | 354 | 0 s | 4; 1,955 |

The answers were worth about one of the six cores, and the slowest had waited 1.9 s. How the rest divides between ingest, refusals and unfinished searches was not measured.

## A backlog

`stability backlog` now measures the full rate again at its end, when there are seals and merges to do. In one run of `4701e789` beside compilers, it was 187 MB/s at first, at 18.2 CPU-ms a MB, and 168 at the end, at 22.8.

| after | % of the first rate | of the last | CPU-ms a MB | normal after |
|---|---|---|---|---|
| a flood | 87 | 97 | 23.0 | 11 s |
| a freeze of a third | 58 | **65** | 30.6 | **over 20 s** |

So a flood's gap was mostly in the measure, and a freeze's is real. The nodes used only 3.3-3.8 of their six cores even at the full rate, so something else limited this run.

## Starved nodes

[Bug 88's test](bugs/bug-88-starved-nodes.md) ran once with each door, side by side. Such nodes measure their own speed at 0.03-0.08.

| the door for writes | saved from 24 connections | from 200 |
|---|---|---|
| as it is | 211 | 19 |
| no more places than the speed is worth | 173 | 28 |
| counts the time without a core as queueing | 100 | 66 |
| both | 250 | 17 |
| four writes of a team at most | 213 | 43 |

Not even four places cure it, so none was kept. In some periods a node's delay was 3 to 7 s, which points at the pool's threads of low priority.

## What could be deleted

| | |
|---|---|
| The door's case for when nobody has left | It stays. Without it such a search waits 1.4 s for its refusal, and the contract test `a_connection_outlives_its_refusals…` failed once |
| The trial of starvation | It stays. Without it `starved_nodes_do_not_take_each_other_for_dead` failed in one run of two |
| The writers' pressure | It stays, for [the earlier run](write-backlog.md#which-patches-matter) that failed without it |
| Whether the store is slow | It stays, and now also turns the 400 for a scan's pace into a 503. It goes by the last eight reads, since the median moves only every 64. |

`cluster`, `engine` and `mesh` have as many constants as before, about 900.

## A door that keeps the cores busy

### What was wrong

Three slow nodes got 1,600 searches, while their metrics were read twice a second. The p99 was 7.5 s.

1. **Fair order starved what the door had let in.** The slowest node's queue grew to 600 steps. A door's 57 searches stayed inside, and up to 208 a second then ran out of time.
2. **The door took every long wait for its own doing.** It narrowed by the target over the wait, for each search that missed the target, and grew only after 100 ms without a miss. But a wait behind writes, or on one slow node,
   is hardly shorter in a smaller crowd. So the doors fell to four places and stayed there. Searches got 0.7-0.9 cores where they had 1.1-1.2.
3. **Hints were worked out at that rate,** so clients stayed away for up to 5 s while nobody waited at the door.

The second needs no cluster. In `a_burst_ends_when_its_work_does…`, two simulated cores get a burst in which one search in eight waits 400 ms elsewhere.

### What was changed

| | |
|---|---|
| A floor | The door keeps the places that its rate of finished searches needs at a mean wait of 80 ms, by Little's law, and two more for each core. It grows quickly only under half of that wait |
| Patience | A top 20 may expect to wait 1.1 s outside, in place of 0.6, and so keeps its place in line. After 0.6 s it is let in only if the recent waits inside leave it time to finish |
| Late searches first | Once four teams have a search that has waited 300 ms, the one that has waited longest gets three turns in four, for the CPU and memory |
| Hints | 2.5 s at most, in place of 5 |
| Hedges | The pool's mean wait is forgotten 100 ms after its queue has gone. It used to stand until more searches came, which then went without copies |

In that test, 99% were answered after so many seconds. A run stops at its first failure.

| seconds of work | 4 | 6 | 12 |
|---|---|---|---|
| the earlier door | 13.4 | | |
| patience, and hints half as long | 13.0 | | |
| the floor alone | 4.6 | 7.8 | |
| the floor and patience | 4.5 | 6.9 | 14.4 |
| and hints half as long | 4.5 | 6.9 | 14.4 |

The last column is the test's own fault: a team could use only one of its cores. With a smaller largest team the figures are 4.2, 6.7 and 12.4.
Shorter hints gain nothing with one door. They were kept for the idle seconds that six doors showed, and were not measured apart there.

### What failed

| | |
|---|---|
| The floor without late searches first | In a lasting overload, 1-9 costly searches of 35,000 starved, and 66 at a mean wait of 100 ms |
| Late searches first for the store's reads too | A burst on a full link took 1.59 times what its reads need, in place of 1.42 |
| The earlier rule for growth beside the floor | The door swung, and 10-286 searches waited out their time in front of it |
| Spare places for scans | They finished 62 of 80 in place of 76 |
| Counting searches that ran out of time in the rate | A real door widened from 23 places to 73 in the second in which 451 did so |
| A crowd of any four teams in the queue | Not kept, by argument: one team's flood would then pass three quiet teams |

### On real nodes

**No gain is shown there, and the goal is missed.** Each row is one burst on slow cores, without link-time optimization except on three nodes, and with the machine's other half busy. *Worth* is the CPU that the answers report, which is
about two thirds of the cost above. The prototype had the floor, patience and late searches first, and its settings changed between bursts.

| door | nodes | searches | ingest, CPU-ms a MB | worth, s | p99, s | refused after being let in |
|---|---|---|---|---|---|---|
| earlier | 3 | 1,600 | | 4.4 | 7.5 | 225 |
| earlier | 3 | 2,160 | | 7.3 | 12.1 | 520 |
| prototype | 6 | 2,600 | 53 | 7.7 | 3.9 | 18 |
| earlier | 6 | 2,600 | 53 | 10.8 | 10.6 | 492 |
| prototype, with *pass over* | 6 | 2,600 | 53 | 14.4 | 12.2 | 407 |
| **as kept** | 6 | 2,160 | 36 | 12.9 | **12.3** | 557 |

In the last run no search failed, and none of the 3,049 that were checked was wrong. Its small bursts took 268, 285, 274 and 1,056 ms. During the large one the nodes used 4.8-5.9 cores, and searches got 1.2-2.0 of them.

The prototype's fleet got eleven more such bursts, 14 s apart. They overlapped, and with every setting the nodes fell behind: **3,959 of 36,693 searches failed after 30 s.** Where I looked, the cores were over 95% busy.

| a surge of ten times | best answers a second | answered, % of that | worth, cores | answers' median; p99, ms | refused after being let in, a second |
|---|---|---|---|---|---|
| the earlier door | 1,375 | 117 | 1.43 | 43; 1,444 | 0-50 throughout |
| the prototype | 1,570 | 95 | 1.66 | 252; 2,365 | 241 for two seconds, and then none |

Each is one run. The door as kept was not run. The earlier door gave 73% before, so this measure is mostly noise. It counts answers, and so rewards a door that finishes the cheap ones.

### What is left

- **A door starts with 256 places, and learns only from those who leave.** In the last run six doors had let in 400 searches after 1.5 s, and most of those refused later went in one second.
  Fewer places would slow a normal burst, which mostly waits for the store. The nodes' present queues would be an earlier sign than departures.
- **The fullest nodes set the rate.** Two or three had queues of 100-300 steps while the others had none. Tails can't move, and most segments have one owner.
- **Upkeep took 0.5-0.8 cores** for most of that backlog.
- A refused search loses its place in line, so the p99 is nearly the whole backlog's length.
- One team's flood keeps the door full, and so stops all teams' second copies and hedges on that node.

## The two doors in turn

The release was built with each door, and ran the slow fleet in turn on an idle machine of 32 AMD EPYC cores. No search failed, and no checked answer was wrong. The host was busy during the earlier door's third run.

| p99, ms | small bursts | large | refusals | acks in the worst 10 s but the first |
|---|---|---|---|---|
| the earlier door | 242; 251; 216 | 787; **5,499**; **7,328** | 0; 1,147; 1,752 | 115; **250**; **700** |
| the new one | 225; 211; 229 | **4,385**; 1,146; 1,112 | 1,196; 0; 0 | **173**; **250**; 115 |

The ranges overlap, so three runs prove no gain. The new door stays because its median and its worst run are better, as the engine's test predicts. With either, a run with any refusals takes seconds.

It may have a cost. In one run of `overload` each, on unlike cores and memory, a flood of tiny spans slowed others 1.97 times for 1.31, and 600 searches at once had a median of 1,350 ms for 458. That was not repeated.

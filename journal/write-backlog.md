# A backlog of writes, with one scheduler

## The problem

[Bug 81](bugs/bug-81-seals-behind-merges.md) left a backlog that outlasted its cause, on nodes that were not full. The write path had gathered patches for it. A refused part spilled to the next writer, a measure of *pressure* decided
whether it might, and the same measure filtered what the door was told of the writers' waits. With the [scheduler](scheduler.md) in place, which of them still did anything?

## What a backlog looks like now

Five nodes of one core and 2 GiB got 130 MB/s from one team's 2,000 connections, in one run before the [tick](write-tick.md). They took 23-27 CPU-ms a MB until merges began, and 33-43 afterwards.
Every node then used 0.8-1.0 of its core, and 119-139 MB/s were saved. So the nodes are now full while a backlog lasts, and most of the rise is the merges that steady traffic also needs.

Some is not. Seals went from 5-8 in each 5 s to 6-12, for the same bytes. The doors' queues differ by seconds and refused requests return later still, while an extent lasts about 4 s. My reading is that a span then more often meets an extent that lacks its trace.

## Which patches matter

`experiments/ingest/steps.sh BIN overload` offers those nodes 170 MB/s for 50 s. Four clusters ran side by side on an idle machine, three times. The machine was slower for all in the first run.

| | MB/s saved, from 10 s to 40 s | CPU-ms a MB | KB between nodes |
|---|---|---|---|
| as it was | 115, 130, 125 | 41.7, 32.9, 35.4 | 1,611-1,666 |
| **no spilling and no measure; the door is told each wait** | 111, 121, 117 | 42.9, 35.0, 33.9 | 1,552-1,622 |
| that, and no part leaves a stalled writer | 101, 127, 122 | 42.4, 32.9, 33.9 | 1,533-1,614 |
| that, and the door is told of no wait | 97, 124, 130 | 49.8, 36.0, 35.0 | **2,033-2,467** |

Only telling the door clearly matters. Without it a third more bytes pass between the nodes, probably because requests are refused after some of their parts were sent.
The second row was chosen at first. It saved 4-7% less than the first in those 30 s, but over whole runs its CPU for each MB was within 6% either way. A stalled writer is still passed over, since its seals may be stuck for a cause that others don't share.

**That was wrong, and the first row stays.** Without spilling, `overlapping_large_requests_get_no_small_ones_refused` failed in three runs of four: four requests of 9 MB fill one lane, and 3 or 4 of 801 small ones were refused there.
One slow writer would also narrow the doors of all gateways, until its share of the traces had fallen.

## The tests of bug 81

Both passed in one run with the scheduler and the tick, and in one more with this change too. They are no longer expected to fail. Ingest has become cheaper, so their rates now leave the nodes more to spare, and that may be much of the cure.

## What the full rate is

One run had a freeze's backlog drain at 65% of the full rate, on 3.5 of six cores. Three more on cores of their own did not show those idle cores:

| the last full rate is of | first; last full rate, MB/s | after a flood: % of each; cores; CPU-ms a MB; s until normal | after a freeze |
|---|---|---|---|
| equal teams | 316; 337 | 81, 76; 5.2; 20.6; 15 | 83, 78; 5.6; 21.2; 5 |
| equal teams | 318; 306 | 83, 87; 5.3; 19.9; 13 | 83, 86; 5.7; 21.8; 5 |
| the backlog's teams | 371; 304 | 72, 88; 5.4; 20.1; over 20 | 70, 86; 5.5; 21.2; 16 |

- **Part of the gap was the benchmark's.** Its full rate came from teams that all sent alike, on a cluster with no merges to do. The backlog is of Zipf teams, and ends with the largest alone, whose requests are split among writers.
  The last full rate is now taken with those teams. It cost 17.9 CPU-ms a MB, and the first 13.5. The load is still 60% of the first.
- **The backlog was no dearer than the steady traffic around it.** In the second run that took about 4.5 cores for 191 MB/s, or 23 CPU-ms a MB.
- **Cores idle in the seconds in which the tails' memory is full.** Writes then wait for seals, which may use only one of a node's two threads. Such a second saved about half as much as the others. That was not changed.

The 65% is unexplained. It is what a cut of the thawed node's weight would give. That node's first report had a speed of 0.07, and its second was late from the backlog, at a speed of 0.86. With 0.68 it would have been cut, for 8 s and a slow return.
So a node now forgets a single pause. No run showed that cut, before the change or after.

## What is left

One run of `stability backlog` on three nodes, beside builds on the machine's other half, found a full rate of 297 MB/s. A flood's backlog drained at 84% of that and was gone after 13 s, and a freeze's at 71% and after 10 s.
That is no better than [before](scheduler.md). The full rate is taken on a young cluster with few merges due, so part of the gap is theirs. I did not measure how much.

The cost of disorder stays. Curing it takes text that is shared between a lane's extents, or longer extents, and both lengthen the rebuilding of a tail after a failure.

## The freeze's test has little margin

`test_the_backlog_of_a_freeze_ends_soon_after_it` passed in one whole run of CI and failed in the next, with the same Rust code. The machine was slower then: the seeds took a quarter more CPU time.
To see whether the last changes to admission were the cause, it then ran three at a time, unchanged, with the builds swapped.

| The last 10 s with a p99 over 1 s begins at second (60 fails) | cores 0-8 | 10-18 | 22-30 |
|---|---|---|---|
| `20d7ef64` | 50 | 40 | 50 |
| the release | 40 | 40 | **60** |

So the release failed two runs of five, and the earlier build none of three. That neither shows nor excludes a regression. Both drain too slowly to leave slack, and that is not mended.

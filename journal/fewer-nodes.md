# A page meets fewer nodes, and moves less work

## The problem

At [full size](full-size.md) a page of the largest team called 40-90 nodes, tails were caught up 1,100-4,100 times in a burst, and ordinary ingest had a fifth of all weight taken away.
That run kept no trace of its calls. **So the causes here are from the code and the run's counters, and the cures were measured on one machine.**

The three are one chain. A cut of weight moves a writer. The former writer keeps its tail until that is sealed, and its filters until they are merged. A page calls both writers, and waits for the slower.

## Weights

Two slow seconds in a row cut a node's weight by up to all of it, and it came back over 40 s or more. On shared hosts most nodes have such seconds, so the cuts took whatever the limit of a fifth allowed.

| Change | Why |
|---|---|
| A mild slowness must last for ten reports. A *grave* one, of over 100 ms or under half the median's speed, still takes two | A burst or a noisy neighbour is over before the work has moved |
| A mild cut stops at the weight that a raise would stop at | It used to overshoot, and could reach 0, where others search the node's segments cold |
| A large cluster can spare the weight of one node in twenty. Past that a node keeps what its speed is worth | A fifth is not spare where the median node has 0.3 cores idle |
| A node that is no longer slow is raised while it is not late | It had to be under half the limit, which is the median node's delay once that passes 5 ms |

The unit test's hundred nodes are each mildly slow for one stretch of 4 s in eight, and three are so for good. That noise is a guess. These figures are of both rules on a port of that test, over 180 s.

| | before | now |
|---|---|---|
| Weight that is gone, of 1,600: mean; most | 377; 466 | 33; 56 |
| Cuts | 357 | 11 |
| The weight of those three | 1 | 7 |

The price is that a node with 50-80% of the others' speed keeps its work for 10 s, and a part of it for good. The timed tests of slow nodes were not run again.

## Keepers

A small directory stayed with its maker. Seals are made by every writer, former ones included. A merge was offered to three writers first, but a node that is late refuses it, and it then went to any of the home's 82.
By arithmetic the largest team has about 55 such directories.

| Option | Why not, or why |
|---|---|
| Read the directories of keepers that are not writers from the store | Three to six requests for each, twice, and no guides are cached for them |
| Hash each directory to a few of the team's lasting searchers | More calls for small teams. The number must follow the team's rate, and each change of it would move tables |
| Let the ledger choose when the job ends | The keeper must have the directory before that |
| **The job names one of the team's first eight writers** | Chosen (`worker/keeper.rs`). Nothing moves afterwards, and a maker fetched its directory from the store anyway |

So a page calls its writers, those that still have a tail to seal, and a former keeper for each of those eight places that has lately changed hands. It waits for only the keepers before it searches new segments.
In simulation 24 nodes had sealed, and a page called no more than eight. **A coordinator's first page after a pause called 21,** since it begins on the last view, whose writers were all gone. That is not mended.
The ledger's record has the name from format 7 on. Until then a directory stays with its maker, and merges are still offered to writers first for that.

A keeper that was late was given up once for each of its directories, and each time was paid for as a hedge. A hundred of those stop a node's second copies. Now a call is one hedge, and its late answer still counts if it is sooner than the store's.

## Tails that are caught up

One counter had two causes. `standby_rounds_total` now has the first.

- **Standbys.** Each round of 256 KiB counted. By arithmetic the forty searched teams make up to 300 a second, which is enough for the whole count. They are charged as seals. Those took 7.5-8.5 CPU-s a second in the bursts and 5.9 before,
  and 13 in an empty cluster's first burst. So standbys cost about 1% of the cores, and 30 CPU-s when they begin. They stay, since nothing else can answer for a late writer in time.
- **Hedges.** A writer that was 100 ms late had another holder search its tails, which rebuilt them as a page's work if it had no standby. That takes a core about a second, so it was nearly always in vain. Its cost was not measured.

Now a late writer's standbys are asked for their shares, and refuse if they lack over 1 MiB of records (`read/plan/standbys.rs`). That covers its closed tails too, which had no second way.
Tails are rebuilt only for a writer that is 400 ms late, or answers no ping. In format 6 that is the only hedge.

**Two kinds of call still have no quick second way.** A second call for a tail is passed on only when its writer answers no ping. A large segment with one owner is asked elsewhere after 600 ms, since its stand-in is cold.

## The next run at full size

It had all of the above, with volumes and that day's other changes, on other machines. So no gain is one change's alone.

| | before | with these |
|---|---|---|
| Top 20s' p99 in three bursts, s; without counts | 2.0, 5.9 and 8.2; 1.8 | **3.9**, 2.1 and 1.6; 0.82 |
| Searches refused at the store's door, in a burst | 110-389 | 0 |
| Pages' reads with a second copy, without counts | half | nine in ten |
| Sum of the least weights in 10 s, of 1,600 | 1,204-1,329 | 1,489-1,553 |
| Nodes that a page of the largest team called | 40-90 | 25-33 at the median, and 61 at most |

**What was left was the wait for the CPU on a few full nodes.** In the first burst all of the slowest were the largest team's, and they waited 1.5 s for it, nearly all in their tails. Such nodes had 110-730 steps waiting and no idle time.
In each second they gave ingest 200-520 ms and pages mostly 50-240. Two changes followed, and **neither has run on real nodes.**

- **A burst of pages goes before writes,** which [front threads](front-threads.md) have since replaced. Writes had three turns for each of the searches', and pages shared theirs with scans. For half a second of each core that is now reversed, and a flood keeps a twentieth of that advantage.
  In the engine's test writes then get 0.33 steps for each of pages', and 2.5 once it is used up. On a full node acknowledgments come up to a second later in a burst.
- **A team with sixteen writers always has standbys.** A holder begins none while it is 10 ms late, and the median node was 40 ms late at its worst in that burst. The next two bursts had theirs, and their slowest spent 118 and 5 ms in tails, against 1,685.
  That adds about 13% to such a team's CPU for ingest, which is about 0.4 of the 200 cores for the largest.

## Pages' steps on the event loop

The pool's threads have a low priority. On two local nodes beside compilers they waited four to five times as long as they ran, and the loops 0.9 times. So [a trial](../experiments/scheduler/pages-on-loop.patch) kept pages' short steps
on the loop, unless their team had over eight waiting. These are a top 20's waits for the CPU, in one run each, with ingest and a busy process in place of the tunnel.

| ms at the 90th percentile; the 99th | today | on the loop |
|---|---|---|
| Beside compilers, twice | 107; 510 and 209; 536 | 85; 384 and 133; 403 |
| On cores of their own | 39; 100 | 51; 139 |
| The same, with stalls of 30-180 ms | 109; 268 | 165; 369 |

It wins only where other programs starve the pool, so it was not kept.

## What a burst reads beyond its answers

Four nodes on four cores had 1,711 segments of 500 MB in 40 teams, with volumes and no ingest. A burst of 600 with counts read 839 MB, and its answers reported 543. That is 1.55 times, in one run.

| MB | |
|---|---|
| Calls that pages left behind, such as the rest of a wave, or a segment that was searched beside its directory | 214 |
| The rest, which is probably second copies that landed after their answers | 82 |
| Tries that were refused | 0 |

All that counts read as scans was 47 MB. So what is left is the price of fewer rounds, and answers don't report it. When the same nodes got a tenth of their cores, 406 searches failed, and half of all bytes were for refused tries.

In that burst 21 of 100 rare phrases took over three rounds, with 6 passages, 3 booleans and 2 ids. In the slowest of those the first wave did not fill the page, or directories passed hundreds of segments in vain. That was not mended here.

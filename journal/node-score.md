# One score for each node

It was designed on a model (`experiments/score`), and then built. **Every figure is modelled** unless it is called measured, as all are from [What was built](#what-was-built) on.

**The choice:** one weight for each node, in the roster. The root leader cuts it at once when the node's real work is both late and slower than the median node's, and raises it a sixteenth at a time.
Hashing's unevenness is no part of that weight. [Homes](homes.md) remove it.

## The problem

Measured on 0.2.0, with one node of three held to a tenth of a core by a control group, and no client on it:

| the node is | writes' p99, ms | searches' p99 | it turned ready again, in 50 s |
|---|---|---|---|
| killed | 30 | 167 | |
| at 10%, two runs | 730; 808 | 627; 660 | 11 times; 10 |
| at 25% | 192 | | it never left |

The test of the CPU is five naps, and a node passes it as soon as it has shed its work. And when one team writes 135 MB/s on five nodes, a node that merges keeps its whole share, so the team falls behind while the
mean node uses 0.8 of its core (measured too).

The goal: a node at 10%, 25% or 50% of its CPU leaves both p99s within 1.2 times those with it dead; a slow or merging writer gets less; a fault that all share moves nothing; and nothing flaps.

## What 0.2.0 did

Paths are in `crates/cluster/src`. Tests are the simulation's scenarios unless they are marked.

| job | where | what holds it | fate |
|---|---|---|---|
| No bucket, no permission, failing uploads, short answers | `members/health.rs` | five `sickness::…_stands_aside`, `a_node_without_the_bucket_still_counts_toward_the_majority`, `a_bucket_that_fails_most_requests_of_all_makes_no_node_sick`, two `stalls::an_extent_is_sealed_though_…` | **stays** |
| A hung disk | the same, and `health/probe.rs` | `sickness::a_node_whose_disk_hangs_stands_aside` | **stays** |
| Links that drop large packets | the same | two `sickness::…_withdraw(s)` | **stays** |
| A full disk, a taken name, a copy of the bucket | the same | those of bugs [39](bugs/bug-39-full-node-stays-ready.md), [98](bugs/bug-98-two-machines-of-one-name.md) and [125](bugs/bug-125-copy-of-the-bucket.md) | **stays** |
| A starved node turns unready and stops leading | `Test::Cpu` there | `sickness::a_node_that_is_starved_of_cpu_stands_aside`, `…_lucky_moments_of_starved_peers`, `a_fault_that_all_share_makes_no_node_sick` | the weight |
| A writer that lags rests, a tenth of all at most | `members/lag.rs`, `leader.rs` | one unit test | the weight |
| A busy writer sheds a team; leading counts as load | `members/load.rs`, `write/balance.rs` | one unit test | bounded homes |
| A busy or lagging writer refuses heavy merges | `worker/job.rs` | none that I found; `test_one_team_keeps_its_rate_when_its_large_merges_begin` in `faults/` is the aim | its own queue's delay |
| The better of two coordinators or searchers; passing over one that hedges outran | `members/fares.rs` | one unit test; perhaps `hedges::a_frozen_coordinator_or_writer_costs_…` | the weight; `quiet` and hedges stay |
| Parts don't move, and a lone writer's wait narrows no door, unless most writers are full | `write/pressure.rs` | two unit tests | the median delay |
| How long an upload is kept | the same, for `uploads.rs` | `writes::an_upload_is_kept_less_long_while_its_teams_writes_are_slow` | goes with the scheduler |
| No extent after extent without a majority | `write/setbacks.rs` | `outages::refused_writes_leave_no_extents_behind_…` (1,586 extents without it) | **stays** |
| A starved node allows its peers a longer silence | `mesh/src/net/starvation.rs` | `test_starved_nodes_do_not_take_each_other_for_dead` in `faults/` | **stays** for now |

What stays is about being unable to work. A node without the bucket has a short queue and a fast CPU, so any score of speed would send it *more*. `setbacks.rs` judges no node at all: it is a lane's back-off.
The trial of starvation is needed by *idle* nodes, which have no real work to judge by ([bug 88](bugs/bug-88-starved-nodes.md#a-second-cause)). So about 420 lines can go, not 1,000. The scenarios of `placement` hold zones and roles, and none is about speed.

**What a slow node costs in each role:**

| role | cost | so |
|---|---|---|
| leader | Each commit and barrier of its group waits for it, whatever its weight. At 10%, 25% and 50%, writes' p99 is 112, 98 and 73 ms if it keeps its group, and 38 if not | It hands over below half of the full weight |
| voter, holder | Nothing while the other two are well, since only the quicker is waited for (`a_slow_disk_slows_nobody_else`). If one of those fails, every write waits for it | It keeps its vote and its extents, and is the last choice for new ones. A weight never changes a majority or a zone's rule |
| writer | A write waits for all its parts, and a search for all tails. One trace is enough to give it a tail | Below half, it retires its open extents |
| gateway | Whatever its clients send | At weight 0 it fails `/readyz` |

## What others do

| | | for us |
|---|---|---|
| [Prequal](https://research.google/pubs/load-is-not-what-you-should-balance-introducing-prequal/) | Callers probe a few servers, and choose by requests in flight and latency, not by CPU load | Right about the signal. But any of its servers can take any request, and a trace should stay with one writer |
| C3, [as in Elasticsearch](https://www.elastic.co/blog/improving-response-latency-in-elasticsearch-with-adaptive-replica-selection) | Replies carry the queue's length and the service time. Each caller ranks by them, with the length cubed, and lets an unused node's figures drift back | `callers` and `replies` below |
| Envoy's client-side weighted round robin | A weight is the reported requests a second over utilization. It is used after 10 s of reports, and recomputed each second | `speed` below |

I read Prequal's abstract and a summary, Elasticsearch's description of C3, and Envoy's API, but neither paper.

## The model

Each node is one core's worth with one queue, which Raft passes. Six nodes have 45 Zipf teams and a hundred have 900, at 15 MB/s a node, which keeps them just under half busy. One of the six is faulty, or five of the hundred.
A write has seven traces, and waits for all parts, for the quicker holder of each, and for its commit. It costs 7.2 ms in 1.2 parts and 10.7 in 3.6, as measured. A search waits for its coordinator, the barrier, all tails and
three rounds of the store, and costs 5-23 ms. A trace's first piece at a new writer costs four times as much, since a quarter of its text is new to its own (measured). Heartbeats come each second, and the roster reaches callers 1-2 s later.

There are three kinds of cap. A *quota* stops a node once it has used its share of 100 ms, so an idle one seems well. A *paused* node runs only for that share, as in the harness's `stability slow-node`. A *slow* one takes longer for everything.

```sh
cargo run --release --manifest-path experiments/score/Cargo.toml -- 6 5 today,callers,replies,speed,delay
cargo run --release --manifest-path experiments/score/Cargo.toml -- 100 3 delay,delay:bound=0 healthy,dead
```

**What it leaves out:** bursts, retries, disks, cold caches after a move, zones, ordinary merges, and the choice of two in `fares.rs`. Holders are chosen for each part, not each extent, which flatters the quick designs. Healthy nodes
are exactly alike, so **the 0.9 below is untested against real noise**. I tuned the chosen rule on these same scenarios and seeds, and its rivals only a little. Its `today` is a sketch: it gives 55 and 1,481 ms
at 10%, where three real nodes gave about 770 and 640, since its rests begin and the real ones did not. Take from it only that today's rule misses.

## Options

| design | a node's weight is |
|---|---|
| `today` | 0 while it fails the naps or rests, and else 1. Busy writers shed teams |
| `callers` | each caller's own: it falls with the cube of that caller's mean delay there, past three times the median, and comes back as that fades |
| `replies` | the same, from the callee's mean over all callers, which each reply carries |
| `speed` | in the roster: its CPU time over its busy time, against the median's |
| **`delay`** | in the roster, by [the rule](#the-rule) |

All but `today` have bounded homes. The figures are the p99 of writes and of searches in ms, from 10 to 60 s after the fault, as the median of five seeds (three for a hundred nodes).

| six nodes | `today` | `callers` | `replies` | `speed` | **`delay`** | its worst seed |
|---|---|---|---|---|---|---|
| healthy | 35; 294 | 35; 295 | 35; 296 | 35; 296 | 35; 296 | 36; 297 |
| **dead** | 50; 311 | 38; 298 | 39; 298 | 38; 299 | **38; 299** | 40; 299 |
| quota 10% | 55; 1,481 | 148; 752 | 199; 778 | 588; 1,545 | **38; 302** | 40; 304 |
| quota 25% | 61; 1,258 | 188; 689 | 404; 810 | 468; 1,448 | **38; 299** | 39; 303 |
| quota 50% | 57; 310 | 116; 481 | 175; 685 | 54; 307 | **39; 298** | 41; 306 |
| paused 10% | 55; 1,528 | 47; 465 | 42; 403 | 589; 1,567 | **39; 303** | 39; 306 |
| paused 25% | 54; 1,316 | 83; 360 | 84; 350 | 92; 367 | **38; 302** | 40; 306 |
| paused 50% | 479; 1,281 | 130; 499 | 228; 734 | 67; 329 | **38; 298** | 39; 302 |
| slow 10% | 60; 1,511 | 104; 721 | 191; 775 | 592; 1,566 | **38; 299** | 38; 301 |
| slow 25% | 68; 1,301 | 178; 650 | 278; 768 | 50; 307 | **41; 299** | 44; 300 |
| slow 50% | 71; 387 | 158; 629 | 247; 799 | 40; 298 | **38; 296** | 42; 298 |
| two nodes slow, 50% | 1,000; 1,589 | 458; 1,127 | 663; 1,377 | 48; 304 | 43; 307 | 54; 317 |
| all slow, 60% | 91; 395 | 866; 1,569 | 1,000; 1,596 | 89; 381 | 89; 381 | 95; 422 |
| the 30 s after a freeze of 10 s | 39; 303 | 42; 299 | 40; 299 | 44; 301 | 40; 297 | 44; 311 |
| **the first 10 s** of quota 10% | 605; 1,566 | **195; 780** | 270; 786 | 607; 1,589 | 597; 1,586 | 607; 1,593 |
| **merges** take half of a node for 30 s, in turn; one team | 836; 1,547 | **77; 363** | 99; 382 | 471; 1,489 | 534; 774 | 960; 1,377 |
| pieces of traces that changed writer at paused 50% | 3.1% | 19% | 16% | 1.4% | 0.0% | |
| the same with all at 60% | 0.0% | 14% | 17% | 0.0% | 0.0% | |
| times that the weight rose and fell in 4 minutes of quota 10% | 4 | 30 | 43 | 0 | 0 | |
| seconds to get it back once the cap ends | over 90 | 3 | 1 | 12 | 34 | |

| a hundred nodes | `today` | `callers` | `replies` | `speed` | **`delay`** | its worst seed |
|---|---|---|---|---|---|---|
| healthy | 341; 1,226 | 34; 300 | 35; 301 | 35; 302 | 35; 302 | 35; 303 |
| **five dead** | 522; 1,455 | 36; 303 | 148; 531 | 36; 304 | **36; 304** | 36; 305 |
| quota 10% | 566; 1,505 | 72; 776 | 164; 787 | 50; 1,541 | **36; 320** | 36; 325 |
| quota 25% | 523; 1,510 | 131; 585 | 187; 768 | 352; 1,350 | **36; 309** | 36; 310 |
| quota 50% | 520; 1,346 | 66; 437 | 180; 634 | 97; 501 | **36; 303** | 39; 309 |
| paused 50% | 522; 1,450 | 86; 449 | 163; 609 | 70; 334 | **36; 304** | 36; 306 |
| slow 50% | 520; 1,354 | 79; 431 | 170; 635 | 37; 304 | **37; 306** | 40; 307 |
| a third slow, 50% | 1,035; 1,619 | 530; 1,164 | 1,013; 1,572 | 343; 738 | 103; 395 | 477; 712 |
| all slow, 70%: writes over 150 ms | 89% | 91% | 92% | 9.6% | 9.6% | |

A refused write counts as 1,000 ms. On all nine caps and at both sizes, the median of `delay` is within 1.08 of the dead node's, and its worst seed within 1.17.

**Why the others lose.** A caller learns that a node is slow only by sending it work, and forgets when it stops, so about one request in a hundred is always finding out. That is the p99. Callers also disagree, so
a trace goes to and fro, which costs CPU when there is least of it. A linear fall, a floor of 30 ms or unbounded homes left both designs at 75-416 ms on the three caps that I tried. `speed` is stable, but a node with a quota is fast until it is full.

**Where the choice loses.** It needs about 4 s to act. So the first seconds of a fault are as bad as today's, and merges that keep striking new nodes are handled far better by `callers`. The cure for those is that merges go last in the
scheduler. If that proves too little, let a gateway pass over a writer that has owed it a reply for 40 ms (`overdue=40`). That gave 258; 561 for the merges, but 11.0% of writes late in place of 9.6% when all were slow.

## The rule

Each heartbeat has two figures from the scheduler. **Delay** is the 95th percentile of the time that the last second's tasks were ready but not running, Raft's and pings' included. **Speed** is CPU time over the time that workers had work,
in sums that lose a quarter each second. The leader takes the median of each. A weight is 0 to 16, and a node starts at 16.

1. A node is *late* if its delay is over the limit: 10 ms, or twice the median if that is more.
2. If it is late, and its speed is under 0.9 of the median's, multiply its weight by the limit over its delay, but by a quarter at least, and round down. Then don't judge it for 2 s, while the news spreads.
3. A fifth of all weight may be taken. Past that, slowest first, a node is cut only to 16 times its share of the median speed.
4. Raise by 1 every 2 s while its delay is under half the limit, up to 16 times the square of that share. The first raise comes 8 s after a cut. That doubles, up to 256 s, whenever a raise is followed by a cut.
5. Under 8, it leads nothing, and is given merges that can wait. They use up a quota and show its speed, and no client waits for them.

Each part by itself, on six nodes unless it says otherwise:

| without | setting | where it shows | with it | without it |
|---|---|---|---|---|
| bounded homes | `bound=0` | a hundred, healthy | 35; 302 | 1,000; 1,584 |
| leading counted in that bound | `leading=0` | a hundred, five dead | 36; 304 | 44; 307 |
| the test of speed in step 2 | `slow=9` | a hundred, all at 70%: late writes | 9.6% | 39% |
| the limit of a fifth | `budget=1` | a hundred, a third slow | 103; 395 | 219; 1,204 |
| handing over groups | `leaders=0` | quota 10% | 38; 302 | 112; 348 |
| weights among a team's writers | `traces=0` | merges | 534; 774 | 1,017; 1,581 |
| a high percentile | `quantile=0.5` | paused 50% | 38; 298 | 64; 324 |
| merges as the trial | `merges=0` | quota 25% | 38; 299 | 50; 309, and 65; 529 at worst |
| the ceiling | `ceiling=0` | slow 50% | 38; 296 | 45; 301 |
| the wait before a raise | `hold=2:longest=2` | slow 25% | 41; 299 | 60; 303 |
| those last three | | quota 10% | 38; 302 | 64; 795 |
| cutting on the first report | `confirmations=2` | quota 50%, the worst seed | 41; 306 | 72; 383 |

## Wrong guesses

The figures of my first rules are of one seed, on earlier versions of the model.

- **That "in proportion" and "no worse than dead" are one goal.** They agree only for a node that is evenly slow, which keeps 0.27 of its share at 50%. One that stops for 50 ms at a time spoils the p99 with any share over a hundredth of the requests, and must go to 0.
- **That one weight could also even out the hashing.** My first rule cut any late node. On a hundred healthy nodes it gave 498; 1,306, with a new roster each second: a cut moves 10 MB/s to a random node, which is late next.
  [scaling.md](scaling.md#2-hashing-leaves-one-writer-at-twice-the-mean) had said so.
- **That comparing with the median makes a shared fault move nothing.** Near saturation the fuller nodes are always late against it. With all of a hundred at 60%, that rule left 86% of writes late, and hashing alone 40%. It is the collapse of the
  [first rests](scaling.md#5-some-machines-are-always-sick) again. Forbidding cuts while the median node is busy (`busy=0.7`) only moved the trouble to another load. Asking whether the node is *slower* ends it, since equal nodes never are.
- **That a slow return is enough against flapping.** It only makes the flaps rarer, and each lands in some p99. What ends them is trying the node on work that nobody waits for. A cluster without merges falls back on the doubling wait, and misses the goal at quota 25%.
- **That replies should carry the delay.** Weights need no figure in replies.

## What was built

`engine/src/pace.rs` measures, and `members/weights.rs` has the rule. `lag.rs`, `load.rs`, `fares.rs`, `write/balance.rs` and the test of the CPU are deleted. It differs from the model in these ways:

| | why |
|---|---|
| A timer's lateness counts beside the slices' waits | A node that is stopped between slices leaves its requests in the sockets, where nothing times them. The lateness counts against its speed only as far as the process used no CPU meanwhile |
| The speed is of slices on the event loop alone | The pool's threads give way to their own node, so a busy node would seem slow |
| The delay is the 90th percentile, and a step takes two reports in a row | The timer gives twenty samples a second, and a single stall must not cut. Nor must a shared fault, of which one node reports first |
| A cut has no floor of a quarter | With two reports for each, a starved node would take over 6 s to reach 0 |
| Slow is under 0.8 of the median, not 0.9 | On a shared machine a healthy node's speed was 0.83-0.96 in most seconds, and 0.72 at worst |
| A node takes a piece of work if their hash modulo 16 is under its weight | It needs no logarithm, and serves for teams, traces, segments and draws alike |
| At weight 0 the group's leader has its extents sealed elsewhere. It retires none itself | Sealing is the last work that a starved node should be given |
| It fails `/readyz` only while it is at 0 and late, and the median node is not | Otherwise a node that is well again would count as failed for up to 256 s |
| It is not tried on merges | Not built. A node with a quota is therefore tried on real work |

## Measured

Three nodes, no client on the slow one, and cores that no build used. `18d8aeb` has the scheduler and homes, and `7f5fd47` the weights too. **Each cell is one run.** No answer was wrong. Figures are the p99 of writes and of searches, in ms.

| | | dead | 50% | 25% | 10% |
|---|---|---|---|---|---|
| paused (`stability slow-node`), from 4 s on; both builds side by side | `18d8aeb` | 53; 195 | 103; 66 | 172; 302 | 56; 246 |
| | `7f5fd47` | 72; 185 | 60; 193 | 53; 176 | 56; 183 |
| a quota, from 10 to 60 s; 300 teams, 150 writes and 60 searches a second | `18d8aeb` | 41; 176 | 48; 178 | 109; 271 | 1,456; 1,420 |
| | `7f5fd47` | 38; 174 | 45; 170 | 46; 178 | 43; **443** |
| its first 10 s | `18d8aeb` | 465; 579 | 38; 172 | 52; 175 | 744; 1,267 |
| | `7f5fd47` | 58; 365 | 42; 171 | 62; 191 | **2,073; 2,112** |

- The paused node meets the goal. But its three caps follow each other after 4 s, so it had little weight left when the second and third began.
- With a quota of 25%, writes are at 1.21 times the dead node's.
- **At 10%, searches missed it, at 2.5 times.** Voting and holding logs take about all of that quota, so the node is prompt in some seconds and late in others. It turned ready again ten times, as often as with 0.2.0. By the code, a raise from 0 to 1 gave it back all of its
  segments, which is a third of them. A searcher under half weight now keeps only a part. That change is not measured.
- **The first 10 s at 10% were worse than before**, and 40 searches were refused, against 2. The rule needs two reports, a commit and a heartbeat, and the starved node may be the one that leads.

On `6c6ebde`, with that change, one run at a quota of 10% gave 46; 199 ms against 42; 182 with the node dead, which meets the goal. Its first 10 s were as bad as before, at 2,140; 2,049, and it turned ready 13 times in 50 s.
So a node at weight 0 now stays unready until it has been prompt for 8 s.

Trying such a node on made-up work was rejected by reasoning. Any fixed amount is over some cluster's quota, and a node that was cut there would never return. It would have to follow the median node's use of the CPU.

Not measured: more than three nodes, a node that merges, the slow fleet, and what a burst lost with the choice of the better of two.

A further wrong guess: **that segments could stay with a slow owner until its weight is 0**, because a stand-in is cold. That holds for a small cut, and not on the way back up.

### All three quotas

The same quota and load on `4701e789`, one run each, side by side on cores that other work could also use. The dead node's figures are three to five times those above, so **this is too noisy to confirm a ratio of 1.2.** No answer was wrong.

| writes; searches, p99 in ms | dead | 50% | 25% | 10% |
|---|---|---|---|---|
| from 10 to 60 s | 213; 613 | 166; 512 | 242; 711 | 181; 539 |
| the first 10 s | 153; 569 | 129; 252 | 126; 293 | **4,287; 2,413** |

At 10% the first 10 s also refused 9 writes and 16 searches. By the code, what binds is still the time until the weight is cut and known.
That node turned ready ten times. One report in which the median node was late sufficed for that, and no longer does. That change is not measured.

### The first second

Timing requests by the second in which they were sent showed two causes of those 4 s. The weight was cut 3.0-3.5 s after the quota began. And what had been sent to the node by then stayed there until its deadline, since the node
still answered pings.

| change | why |
|---|---|
| After a stall, a node that was well measures its speed every 200 ms with a fine timer, and reports out of turn | The usual timer has two or three samples in that time. This lasts 1.2 s at most, so a slow cluster gets few more heartbeats |
| Two such reports under a quarter cut its weight, if most nodes are well | One stall counts as 100 ms at most, so it can't do that |
| The root leader tells the others of a cut to 0 at once | That took up to another second |
| A gateway then sends a waiting part to the next writer, and a search hedges. Tails are asked of other holders | Nothing else ends those waits |

The changes were measured only together. The load is that of the tables above, on cores of its own.

| the first 10 s at 10% | writes: p99; longest, ms | searches | refused |
|---|---|---|---|
| before, two runs | 4,702; 4,719 and 4,702; 4,717 | 2,349; 3,497 and 2,167; 3,611 | 53 and 50 |
| with a third as the threshold, two runs | 349; 781 and 408; 856 | 661; 928 and 505; 851 | 0 |
| with a fifth | 163; 504 | 190; 335 | 0 |
| killed, beside the first row and the third | 113; 161 and 45; 89 | 439; 555 and 216; 230 | 0 |

The machine was slower for the first row. [The manual of that time](figures-to-0.4.md#slow-nodes-and-backlogs) is of the build with a fifth.

With a third, a node lost its weight while its cluster started on crowded cores, in two runs of two. With a fifth, the simulation's node at an eighth was missed, since the timer's own waits count as time that it had. So the
threshold is a quarter, which was not timed on real nodes.

**The goal is still missed in the first 10 s.** Their p99 is 16 writes, and more than that reach the node in the half second that it takes to tell starving from a stall. Only a second copy of each late part could hide those. A node with a quota is also still
tried on real work, which may be why searches took 1.26 times as long in the next 20 s.

Two other ways were rejected by reasoning. A starving node could withdraw from the network, but then its vote is lost when another fails. Or it could refuse work itself, but it may be the only live holder of a batch.

## The rules in 0.3.0

Each node has a *weight* from 0 to 16, and gets that many sixteenths of its share of teams, traces, searches and merges. Every second it reports how long its work waited to run, and for what part
of the time it had a core when it wanted one.

| When | Then |
|---|---|
| In two reports running, its delay is over 10 ms and twice the median, and its speed under 0.8 of the median | Its weight is divided by the factor by which it is late. A node that is only busy, or a slowness that all share, changes no weight |
| Its speed drops under a quarter for 400 ms, while most nodes are well | It loses all its weight at once. At 0, callers take back the parts and searches that wait there |
| It is paused once, for a second or more | Nothing, unless another pause follows within 10 s |
| The weight is under 8 | It hands over what it leads, and a part of its segments. `TidewrackNodeSlow` fires after five minutes |
| The weight is 0 | Others seal its extents. It still votes and holds logs. From 2 s later, it fails `/readyz` if it has been late in the last 8 s, and most nodes are not |
| It is prompt again | From 8 s after the cut, it gains 1 every 2 s. That wait doubles, up to 256 s, whenever a cut follows a raise |

A fifth of all weight can be taken away, or one node's, and nodes that are down count toward that. Beyond it a node keeps what its speed is worth.

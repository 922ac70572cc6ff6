# A landing judges no speed, and its steps run side by side

**Problem.** At release 0.4.0 `.ci/run` took 25 to 27 minutes on 32 cores, and refused two of five changes by chance. About 60 of its tests needed cores of their own, and many of those compared times.
If each fails once in 100 runs, 45% of runs fail. They also needed a quiet machine, so they ran last, on half of the cores, for 11 minutes. The goal is 15 minutes, with no verdict on speed and no other check lost.

## Which tests judge speed

A verdict judges speed if it compares a time or a rate, or counts the refusals of a load that fills the CPU. Each test with cores of its own was read, as were all comparisons of times in the other tests.

| Tests | In a landing | Only in `.ci/run speed` |
|---|---|---|
| Nine floods, the steady writer, the crowd, and four scripts of promise 6 | | All |
| Ingest beside merges, after a freeze, beside large requests and on starved nodes (seven) | | All |
| The rescue that crawls | | All |
| A count that starts again for a deletion | It is answered | It takes at most 1.19 times the CPU |
| A burst of tables, and one that fills the link | Each answer is right | All are answered within 30 s |
| Rebuilding giant tails | No count is stale, and the peak is within 1 GiB | No quiet team waits over 3 s |
| Two giant rewrites | The text leaves the bucket, with up to 240 s more | It does so within 70 and 75 s |
| Five refused flushes, and a count on a store that fails | They are refused | They are refused within 6 and 5 s |
| Many updates of one span | Some get a 200, and the rest a 503 | None gets a 503 |
| A limited team's lone download | It gets a 200 | It takes at most 20 s |
| `limits` and `reservations` | Answers, memory, and the number of steps | The CPU time of the longest step |
| The history check | Every other rule | The rule `Timely` |
| The page's marks, and its seventh tab | What is shown | How long that takes |

The other tests with cores of their own judge memory, whole answers, leaked places, or refusals under a light load. They block as before, in the step `apart`.

A model that wrote none of this read the change. It found that nothing judged late refusals in an upgrade any more, and that two tests of counts also had other verdicts. All three are mended.

**A landing is not free of clocks.** Real nodes have deadlines, and tests give up on what never happens. A machine that stalls for seconds can still fail one.

Equal counts are now done once. So the tests that repeat a count to make a load give each its own `end`, far in the future.

## Promise 6 in the simulation

The 2x was judged only on real nodes. `scenarios/floods.rs` now has one team flood three nodes without caches, whose store takes 100 reads a second, while six others search.
The figures are those teams' median in simulated ms, over six seeds. Unloaded it is 70 to 80.

| The flood | As built | With fairness taken out of the queues |
|---|---|---|
| 1,000 clients ask for pages | 90 to 105 | 1,225 to 1,885, with all teams as one |
| 30 clients count | 100 to 105 | 890 to 1,540, with all teams as one and no preference for pages or short requests |

Two earlier forms proved nothing. With three segments, the flood's searches shared their reads, and 43,000 were answered without a queue.
With 300 clients and 300 reads a second, the store's door kept the queue so short that the test passed without fairness.
Computing takes no simulated time, so neither the pool nor a flood of spans is judged here.

## Where the time is saved

| Change | What it saves |
|---|---|
| The tests of speed are left out | The 11 minutes in which most cores had to be idle |
| The scripts and `apart` run beside the other tests | They ran last. The table overstates the scripts: 73 of them took 169 s and 550 CPU-seconds, twelve at a time on four busy cores |
| The fault tests that share cores run 21 at a time on twelve, in place of 16 on eight | They wait 8,600 s in all, so about 7 minutes in place of 9 |
| Steps that fill gaps lower the priority of their session | See the wrong guess below |
| The simulation's scenarios and the index's tests fill gaps too | The tests with real clocks need 12 cores in place of 20 |
| Experiments are not linted, and neither the examples nor the optimized rig are built | Not measured, but the rig's program alone took over 500 CPU-seconds |
| Earlier releases are built side by side, and their programs are kept | Three builds in every run but a machine's first |

Two options were turned down. An optimized build without LTO would save about 50 s of one chain, but `.ci/run speed` would need another build, and no landing would try the program that is released.
One build for everything, with the profile `quick`, would save that build, but all the tests' triggers were tuned on the present two.

**Wrong guess.** The seeds ran in Linux's idle class, so I took them to disturb nothing. But this kernel shares a core among sessions first, and each fault test is a session.
A loop in the idle class got 0.8 s of 2 beside an ordinary one in another session. Each step now sets its session's niceness as well.

## What stands in the way

**The 15 minutes have not been shown.** The first run of this schedule shared the machine with other builds, and its own took 22 minutes. Their CPU time was 8,300 s for `build`, 4,900 for `release`, 7,500 for `previous` and 1,000 for `lint`.
On a full machine that is up to twice what it would be on an idle one. Even so, it is 7 minutes of all cores once the earlier releases are kept, and 11 before. The steps that follow should take about 8 more.
In that run `tests` shared its cores with four other steps, and ran three programs of `tidewrack` at once. It was starved, and five tests of `exact` failed. Those programs run in turn again, on cores that it has nearly to itself.
So far that has not been tried.

[The size of the generated code](build-time.md) is what to cut next. Don't start `.ci/run` under `nice` beside other work: its sessions take on that niceness, and every other session then outweighs them.

## Where each step runs

| Step | What it runs | Where, on 32 cores |
|---|---|---|
| `tools`, `build`, `release` | Installs Chromium and the other tools; builds the tests, and the optimized programs | Any core |
| `previous`, `lint` | Builds three earlier commits; rustfmt and clippy | Any core, at low priority |
| `simulation`, `index`, `throttling` | The scenarios and 300 seeds; the index's tests and the odd spans; a throttled store under 30 and 100 nodes | Any core, at low priority |
| `faults`, `scripts` | The fault tests and [the scripts of bugs](open-bugs-in-ci.md) that mostly wait | Twelve cores |
| `tests` | The other Rust tests, with their packages side by side | Twelve others |
| `page`, `interop`, `deploy` | The page in Chromium; other people's programs; packaging | The first twelve, and two of those |
| `upgrade`, `earlier` | The upgrade from 0.4.0; that from 0.3.0, and two tests of format 2 | The same fourteen |
| `apart` | The fault tests with cores of their own | The last eight, and the others once their steps have ended |

`.ci/run speed` names six more. They begin once any of those above have ended.

| Step | What it runs | Where |
|---|---|---|
| `timed`, then `refusals` | The fault tests of speed that have cores of their own; both upgrades, for their late refusals | 18 cores |
| `erasure`, then `promptness` | The two giant rewrites; the other fault tests of speed, and the history check | Eight |
| `slices`, then `marking` | `limits` and `reservations`; the page's tests of speed | Four |

## Before: from 39 minutes to 25

**Problem.** `.ci/run` took 39 minutes on 32 cores, one step after another. The goal is under 20, with no check lost and no new chance failures.
Its filter for 300 seeds also missed the simulation that archives deleted ids.

**What the steps cost.** All figures are from single runs on a machine of 32 virtual cores that others kept busy, so the CPU times are high.

| Step | CPU, s | What bounds its length |
|---|---|---|
| The tests' build | 4,600 | One chain of [front ends](build-time.md), about 5 minutes |
| Clippy, without the experiments | 760 | The same chain, 3.7 minutes |
| 276 seeds of one of three simulations | 1,250 | The cores |
| `cargo test` | About 3,000 | Its 30 programs in turn, about 14 minutes. `reservations` takes 113 s on one core, and `history` 84 s on two |
| Three throttled stores | 170 | One core |
| The page; `interop/run` | 240; 105 | 4.9 and 2.5 minutes on two shared cores |
| 156 untimed fault tests | Not measured | They wait 7,900 s in all: 8.2 minutes at 16 at a time |
| 40 timed fault tests | 11,000 reserved | 6.1 minutes, by a model of their packing on 32 cores |

So there is about 10 minutes of work for 32 cores before the timed tests, and the schedule must leave few gaps. The estimate for the whole is 18 to 20 minutes.

| Option | Result |
|---|---|
| **Cores of their own for steps with real clocks, and low priorities for builds and seeds** | Kept. The simulation can't fail by being slow, so it fills every gap |
| `cargo nextest` | Not tried. It starts a process for each test, and the API's tests share one cluster and hand out ports within a process |
| `cargo test --workspace` in turn, beside the other steps | Its 14 minutes, between the build and the timed tests, make 25 |
| **The same command, with a runner that queues each package's programs** (`.ci/queue-test`) | Kept. Cargo still finds the programs, and those that share ports still run in turn. The longest queue should take about 5 minutes |
| No incremental compilation | 77 CPU-minutes, against 75 with it. Kept only because it writes less: 1.8 GB |
| Timed tests by length in place of length times cores | 370 s against 365 in the model. Not kept |
| The seeds at `opt-level = 3` | Not tried. The profile is flat, so they might take half as long, but a second build costs most of that |
| The seeds on the release build | Rejected: it has no debug assertions or overflow checks |

**Wrong guesses.**

- I took a limit in thread CPU time to be safe on a busy machine. The steps that `index`'s `limits` times took 60 ms at best and 100 to 130 ms beside busy cores,
  against a limit of 100. Shared physical cores are the likely cause. That test now waits until the other work has ended, and runs as four processes.
  It still failed, at 114 ms, so the step itself was mended: checking a span with 1.5 million booleans was one call for each. `check` now passes over an array's scalars in one loop, and that step takes 3 to 7 ms.
- `reservations` failed in `a_giant_trace` in 2 of 33 runs, each time at a resend in zstd. I blamed the decompressor's first buffer, and a smaller one changed nothing.
  Backtraces from the allocator showed the ledger's `Bulk`: it keeps the parts of a large resend, and no node charged them. The request in zstd was just the second resend. They are charged now: in 24 runs the worst was 8 MiB, against up to 49 before.

**The first whole run** took 18:29 on 32 cores from a cold clone: 6:34 to build, 6:12 for the steps that follow it, and 5:42 for the timed tests. One of those failed,
`nodes_erase_from_a_segment_that_larger_nodes_merged`, while a compiler that was not part of CI shared its cores. It gives one thread 105 s for a rewrite. Side by side, with half the
machine building, that took 97 and 97 s with 0.2.0 and 97 and 107 s with this code. The 107 would have failed. Two runs each show no clear change, and the margin is thin either way. The test is unchanged, and now runs last as the step `erasure`.
That costs about three minutes, and misses the goal of 20 until the rewrite is faster.

**The second run** failed two tests of fairness, one at 2.0 to 2.2 times against a limit of 2. In the first run one had passed and the other was skipped for noise, and with half the machine idle both passed. So the timed tests now get
only half of 32 cores, which should add about five minutes. It also found a regression: of eight imports of the same spans, some were saved in halves, in 4 of 14 runs against none with 0.2.0. The likely cause is that a 412
now waits for its record, so its revision is older when it arrives. `import` now halves a batch after ten losses, not three. That left 1 of 32 runs, so it only eases it. The gateway now gives up the request's place in line before it writes the refusal, and asks for the revision afterwards. With that, 64 of 64 runs passed.

**`limits` failed once more,** at 101-106 ms, on a resource with 500,000 strings. Reading a value checked its whole message again in one step, and no longer does. The longest steps that are left take 25 to 55 ms on a busy machine.

**With the scheduler and columns** a cold run took 24:47, with other builds beside parts of it: 7:01 to build, 5:55 for the steps that follow, 8:35 for the timed tests and 3:16 for `erasure`. That rewrite now takes under half as long, so its test could rejoin the others.

**At release 0.3.0** a cold run takes 22 minutes on 32 Xeon cores: 7:09 to build, 6:24 for the steps that follow, and 8:41 for the timed tests. [Halving the compiler's front end](build-time.md) took over a minute off the build, and
the timed tests grew by nearly as much. The first 13.5 minutes use three quarters of all the cores' time. What is left is the timed tests' half of the machine, which their limits need.
In those runs `erasure` and `limits` were beside the timed tests. After [a timed test failed](write-backlog.md#the-freezes-test-has-little-margin) they follow them again, which should add three minutes. It is not shown that they were the cause.

## The first whole run of the new order

It took 22:35 on a quiet machine, with the old releases already built: 10 minutes to build, and 11-12 for the rest. **The aim of 15 is missed,** and the build is what to cut.

Four tests of `contract` count for 50 s alone, and failed at their limit of 60 while a build shared their cores. So the steps with real clocks now wait for all builds, and the simulation waits for `tests`. That should add about four minutes.

## With format 7

A clean clone took 18:29 on 32 cores, with the earlier releases cached. The builds are 7:44 of that, so the goal of 15 minutes is still missed. The scripts now wait for the fault tests, whose cores they share.

`log_sums_up_answered_searches` failed in one of three whole runs: 56 of 5,801 searches lost their query. It sends 9 MB/s into a buffer of 4 MiB, so one write that takes half a second fails it.
It passed 24 times of 24 by itself, with 8,600-11,000 searches each. It is among the last of `apart`, and the simulation had just begun on all cores, so that now waits for `apart`. That cause is inferred, and the test is unchanged.

# CI's steps run side by side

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

## Where each step runs

| Step | What it runs | Where, side by side |
|---|---|---|
| `tools`, `build` | Installs Chromium and the other tools; builds the tests | Any core |
| `lint`, `release` | rustfmt and clippy, on the experiments too; the optimized build | Any core, at low priority |
| `seeds`, `throttling` | The simulation's seeds up to 300; a throttled store under 30 and 100 nodes, and a full link under 30 | Any core, at low priority |
| `tests` | `cargo test --workspace`, with the packages side by side | Five eighths of the cores |
| `faults` | The fault tests that mostly wait | A quarter |
| `page`, `interop` | The page's checks and its tests in Chromium; `interop/run`, ruff and mypy | A sixteenth each |
| `deploy` | `deploy/check/run` | After `interop`, on its cores |
| `timed` | The fault tests whose verdict depends on speed | Once all of the above but `faults` have ended, each on cores of its own, within half of a machine of 32 or more |
| `limits`, `erasure` | The odd spans, and the rewrite of a large segment on a small node. Both take too long on a busy machine | Beside `timed`, on a quarter of 32 cores or more. Otherwise last |
| `scripts` | [The scripts of open bugs](open-bugs-in-ci.md) | After all others, on every core |

**At the release** a cold run takes 22 minutes on 32 Xeon cores: 7:09 to build, 6:24 for the steps that follow, and 8:41 for the timed tests. [Halving the compiler's front end](build-time.md) took over a minute off the build, and
the timed tests grew by nearly as much. The first 13.5 minutes use three quarters of all the cores' time. What is left is the timed tests' half of the machine, which their limits need.
In those runs `erasure` and `limits` were beside the timed tests. After [a timed test failed](write-backlog.md#the-freezes-test-has-little-margin) they follow them again, which should add three minutes. It is not shown that they were the cause.

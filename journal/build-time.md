# Where a build's time goes

**Problem.** A cold `cargo test --workspace --no-run` took 75 CPU-minutes, and 5 minutes on 32 cores. Its critical path is one chain: `cluster`, then
`tidewrack`, then the test programs.

**What was seen.** `libtidewrack.rlib` had 80 MB for 11,000 lines, and `libtidewrack_cluster.rlib` 91 MB for 31,000. The state machine of an `async fn` is
compiled by the crate that polls it. So the search, write and start-up paths were compiled in `tidewrack`, and again in the simulation.

| Option | Result |
|---|---|
| **Box the public futures of `Node`** (`crate::boxed`) | `tidewrack`'s library fell from 80 to 39 MB, and `cluster`'s grew from 91 to 129. It costs one allocation for each call of such a method |
| Also box the ledger client's and the views' futures | Type and borrow checking took 79 s in place of 87, on a busy machine. Not kept |

The whole build was not timed in turn with and without it, since the machine was never quiet. The sizes are exact.

**Wrong guess.** I expected boxing to halve the build. It mostly moved the work: `cluster`'s front end, which has one thread, took 178 s afterwards
(`-Ztime-passes`, on a busy machine): 43 s of type checking, 44 s of borrow checking and 78 s of collecting instances. `perf` put most of that in the trait
solver, which proves nested futures `Send` anew wherever one is spawned or boxed. A profile by query (`-Zself-profile`) showed no single culprit that stood out
from the machine's noise.

**The culprit was the boxing.** By the end of the round that front end took 180-250 s, in each of CI's five compilations of `cluster`. A second profile kept each query's arguments
(`-Zself-profile-events=query-keys`). No single proof took over 0.5 s, as before. But summed by the bounds that were in force, 68 of the 70 s of `evaluate_obligation` were under `'life0: 'async_recursion`.
The macro `async-recursion` added those bounds to 70 functions. Under them each of 8,000 proofs took about 8 ms, so the solver evidently began each afresh, and walked through all of a node's types.

| `cluster`'s front end, s, on a busy machine | type checking | borrow checking | instances and metadata | `evaluate_obligation` within those |
|---|---|---|---|---|
| `async-recursion`, two runs | 75; 57 | 67; 50 | 101; 71 | 98; 70 |
| **An attribute of our own that keeps the signature** (`crates/boxed`), one run | 47 | 16 | 31 | 2 |

An `unsafe impl Send` for the node's parts would have cut the walk short too. It was not tried, since it would hide a field that is not `Send`.

**What is left to try.** Each of 346 scenarios has its own copy of the simulation's stepper and of Tokio's `block_on`, about 4 MB of 39; a `dyn Future` there must keep the order in which a failed test is dropped.
Splitting `cluster` into crates along its layers would let those front ends run side by side, and spare most of them after an edit.

## The profile quick

It is optimized and incremental, without LTO. These are single runs, on a machine with three or four times as many threads as cores, which may double the CPU time.

| Edit | What was built | CPU, s |
|---|---|---|
| One message in `read/trace.rs`, and the same undone | `cluster`'s library | 335; 334 |
| One scenario's file | The simulation | 1,400 |
| Two lines of `engine`, and a rename in 67 files of `cluster` | `engine`, `cluster` and the simulation | 2,940 |
| Many commits to `index`, `engine` and `cluster` | Those and the simulation | 3,390 |
| For comparison, a cold build with the profile `dev` | All programs and tests | 9,100 |

**Wrong guess.** An earlier trial had rebuilt `cluster`'s unit tests in 14 to 28 CPU-seconds after an edit, and we expected that of every target. The library and the simulation take far more, and the cause was not sought.
The unit tests' program leaves out all that they don't call. Nearly every other edit is checked sooner by `cargo check`, or by one of those tests.

**Would crates help?** This is on paper. The folders of `cluster` form nearly one chain, so few of their front ends could run side by side, and a cold build would gain little.
An edit in `read` would spare the folders below it, which have half of the lines. But the layers above it, `tidewrack` and the simulation would still be built again, and the simulation alone costs four times the library.
So crates would save a tenth of an edit's rebuild at most, and are not worth it yet. Try the simulation's `dyn Future` first, or part its scenarios into several programs.

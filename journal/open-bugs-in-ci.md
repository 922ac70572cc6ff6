# A test in CI for each open bug

**Problem.** About a hundred bugs are open. Each needs a test that CI runs and expects to fail, in three more minutes and with no new chance failures.

**What was done.** Model testers had shown most of them with a script. One for each bug is now in `faults/scripts`, with the rigs that they share, and `faults/test_scripts.py` runs them.
They were formatted and their imports resolved by a program, so their names are terse, and their rigs repeat parts of `faults/rig`. When a bug is fixed, an ordinary fault test should replace its script.

| Choice | Why |
|---|---|
| They run after all other steps | Several load every core, and the timed tests [have little margin](ci-time.md) |
| They use the optimized build | It is there by then, and the floods and backlogs need its speed |
| Each ends after 170 s | That bounds the step. The waits of 385, 450 and 459 were shortened to fit. The first two still outlast their promises |
| Only short scripts that need no race, speed or root are strict | One chance failure stops a change from landing. The price is that CI doesn't notice when one of the others stops working |
| 339, 342 and 363 use a stand-in, a sample and recorded totals in place of release 0.2.0 | CI would have to build a third version. Their first scripts showed the same bugs with the real release |

**Runs.** The 91 scripts that share cores ran twice on debug builds, 19 at a time on nine busy cores. That took 229 and 261 s, and about 1,450 s of CPU each.
82 and 83 showed their bugs, and none failed the run. The rest were among 369, 371, 372, 374, 388, 395, 402, 410, 419 and 459. Each of those showed its bug in another run, most on the optimized build with less beside it.
The three with cores of their own ran once, in 127 s, and all showed theirs. One of them, 413, has since been fixed.

**Without a test.** Bugs 375 and 401 were each seen twice, and no tester could repeat them.

# Bug 440: a node with a narrow link got others' writes refused

A model tester found it. One node of three could send only 5 Mbit/s, and a tenth of the writes through the other two got a 503.

**Cause.** It stayed the writer for a third of the teams, and could not send their logs to the holders. Its CPU was idle, so it kept its weight.

**Fix.** That of [bug 439](bug-439-leader-behind-slow-links.md). Its echoes wait in the full link's queue, so it usually loses weight.

**Cost.** It is tried with more work again after 8 s, and then ever more rarely. A node whose link is full for good reasons, while most others' are not, also gives up work, within the fifth of all weight that can go.

With only that, the script failed in four runs of eight, and later in four of nine. In some the weight was never cut, though writes took 4 s for a minute. An echo that was given up counted for nothing, so a fuller link gave a weaker sign.
Now an echo counts for as long as it has been awaited (`members/health/links.rs`). A node whose links drop large packets may therefore lose its weight before it withdraws, and then needs up to 40 s to get all of it back.

**A failed attempt.** At first those echoes also made a node hand over what it leads, without the root leader's verdict. When all links dropped large packets, all nodes did, and a group had no leader.

**Left.** The bug is only partly fixed. The script passed in 17 of 18 runs, on one or two cores each. The weight was cut in all whose logs were read, but mostly 4 to 13 s into the fault, and writes were refused until then. In the run that failed it took 25 s.
An echo shares the link with the waiting logs, and so often passes in little over 100 ms. The age of the logs that wait to be sent would be a better sign, and was not tried.

**Tests.** `a_node_behind_a_full_link_gives_up_its_work` in the simulation's `sickness.rs`. The script `narrow_link_of_one_node_fails_others` is still expected to fail at times.

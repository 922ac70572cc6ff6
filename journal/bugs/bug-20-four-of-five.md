# Bug 20: four of five went on with two old disks

**Found by** the project's own records, as a limit. A model tester reproduced it on real processes.

**How it showed.** After a power cut, four nodes waited 10 s for the fifth and then served. Two had old disks, so they answered stale, and later overwrote
the fifth's good log: 40 to 80 of 160 spans were gone.

**Cause.** A timer stood in for the missing voter. After it, recovery assumed one bad disk, where the promises allow two.

**Fix.** The timer and its verdict are deleted. The silent voters and those that may have forgotten must be fewer than a majority (`Survey::count`).
`/readyz` names the missing node, and `accept-loss` goes on without it from the best of the four logs.

**Cost.** With one of five voters down, two others that restart at the same time wait for it, or for the operator. So does a cluster after a power cut:
four of five served after 12 s before. The promises allow that, since more than a minority has failed.

**Tests.** `losses::old_disks::four_of_five_wait_for_the_fifth_after_a_power_cut` failed before the fix. `the_way_on_without_the_fifth_loses_nothing` covers the
way out. Three tests of `mesh` asserted the timer; they now assert the wait.

# Bug 606: During an upgrade, a lost yes made `may-stop` refuse itself

**Found by** a model tester, on real processes.

**How it showed.** A node of 0.3.0 granted a stop, its reply was lost, and the next try reached an upgraded node.

**Cause.** That reservation had no owner, which the fix of [bug 392](bug-392-two-scripts-both-may-stop.md) took for someone else's.

**Fix.** Until format 6 is raised, a request with a key adopts a reservation that has no owner.

**What is left.** The command of 0.3.0 sends no key, so it has to cancel after a lost reply.

**Test.** `faults/scripts/lost_yes_blocks_the_restarts_of_an_upgrade.py`, which fails without the fix.

# Bug 605: With a dead node in a zone, `may-stop --zone` worked only once

**Found by** a model tester, on real processes.

**How it showed.** The second round of restarts got a 409 for as long as it waited. Release 0.3.0 said yes.

**Cause.** The fix of [bug 392](bug-392-two-scripts-both-may-stop.md) refuses a node that another request has reserved. The first yes also reserved the dead node, which never starts again.

**Fix.** A reservation does not count for a node that is down and has no copy left (`members/stops.rs`).

**Turned down.** Passing over every node that is down would say yes in the middle of another script's restart.

**Test.** `faults/scripts/second_round_of_restarts_is_refused.py`, which fails without the fix.

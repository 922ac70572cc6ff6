# Bug 504: a node that was replaced in another zone was ready too soon

**Found by** a model tester, on real processes.

**How it showed.** One of seven nodes came back under its name in another zone, and was ready at once. That zone then had three of five votes in some groups, which stopped with it.

**Cause.** A node that has not raised the rule waited only for groups that it could mend by joining them. Here its own vote was the fault.

**Fix.** It also waits for a group in which it votes, if that is crowded by the new zones and was not by those that it found at its start (`members/protection.rs`).

**Turned down.** Having every voter of a crowded group wait. In an outage of the bucket no vote can move, so each restart would leave one more node unready, as in [bug 506](bug-506-unready-for-votes-that-cannot-move.md).

**Cost.** Such a node is ready some seconds later, and needs the bucket for that.

**Left.** If it is started a second time before the votes have moved, it finds its new zone listed, and does not wait.

**Test.** `a_node_that_returns_in_another_zone_…` in the simulation's `placement/readiness.rs`.

`a_node_that_starts_twice_in_another_zone_…` shows what is left, and is expected to fail.

# Bug 505: a node without a vote stayed ready while it was cut off

**Found by** a model tester, on real processes.

**How it showed.** A gateway that reached no peer refused every search, and passed `/readyz`.

**Cause.** Readiness looked only at the groups that a node hosts.

**Fix.** A node is unready once neither a heartbeat nor a query has been answered for 5 s (`members/touch.rs`), and `/readyz` names the voters that it misses.
While the root group is silent it tries three team groups. Their teams are still served, so a large cluster that has lost only its root group does not drop out of its load balancer.

**Cost.** Those queries, while heartbeats go unanswered. A node that was paused for 5 s is unready until its next heartbeat.

**Test.** `a_node_without_a_vote_is_not_ready_while_it_is_cut_off` in the simulation's `placement/readiness.rs`.

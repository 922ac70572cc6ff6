# Bug 503: five nodes were ready while the groups had four voters

**Found by** a model tester, on real processes.

**How it showed.** A node without a vote lost its link to the root leader, and a fifth joined. All five were ready. Two failures then stopped the cluster.

**Cause.** Heartbeats go only to the leader, so the roster listed the node as down and gave it no vote. The node fetched the roster another way only if it led a group or was unready, so it never learnt that it was missed.

**Fix.** Any node whose heartbeats go unanswered for 2 s asks for the roster, which can go through other nodes (`members/touch.rs`). It then sees that the groups lack it, and is unready until they have it.

**Turned down.** Relaying the heartbeats. The node would be listed as up, and be given a vote in the root group, whose leader can't reach it. That move would never end, and drains and `may-stop` wait for moves.

**Cost.** One query a second from such a node. After one in vain it rests 10 ms for each member, so that a large cluster does not swamp the root group.

**Left.** The node learns of a newcomer up to a second late.

**Tests.** `five_ready_nodes_bear_two_failures_…` in the simulation's `placement/readiness.rs`. `with_any_one_link_cut_…` there checks that readiness has not become too strict, and passed before too.

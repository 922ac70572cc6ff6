# Bug 22: `drain` said that a serving node could be switched off

**Found by** two model testers. One drained by a URL that a departed member had had too, and nothing happened to the live node. For the other, a heartbeat from before
the node's restart arrived 26 s late, and made the drained node a member again.

**Cause.** `drain` took the first member with the URL. The root took any other run of a node for a later one.

**Fix.** A URL names the member that has not left, and gets a 400 if there are several (`cluster/src/members/draining.rs`). A heartbeat names the roster version that its
sender has. One from a run that is not listed counts only if that version has the member's last change, which an earlier run can't have seen (`members/heartbeat.rs`).
That replaces a guard of 3.5 s, which covered only relayed heartbeats.

A relative turned up by reading: a node that had just restarted could be drained before it was listed, and then rejoined. `drain` now asks the node which run it is, and lists that first.

**Cost.** A restarted node is listed with its second heartbeat, 150 ms later, or a second later among 20 nodes or more.

**Tests.** `a_url_names_the_one_member_that_has_not_left`, and `a_heartbeat_from_before_a_restart_undoes_no_drain` and `a_node_that_is_drained_just_after_a_restart_stays_out` in the simulation.

# Bug 21: A late or broken-off drain left five ready nodes with three copies

**Found by** two model testers. One drained a node and replaced it under its name, and a copy of `Drain` landed 26 s late. The other broke a drain off and restarted the node.
Either way the node was draining for good, and two lost disks then stopped the cluster or lost spans.

**Cause.** `Drain` tested only that the node was serving. Only the operator's request could finish a drain, and a restart revived only a node that had left.

**Fix.** `Stand` replaces `Drain` and `Drained`, and names the roster version that it was decided on. The root leader finishes any drain whose caller has left
(`cluster/src/members/draining.rs`). A restart ends a drain, and a caller who still waits gets a 409; before, it was told that the node could be switched off.

**Turned down.** The caller could begin again after the restart. But a request that hung for long would then drain the replacement.

**Cost.** A node that keeps restarting may have to be stopped before it can be drained. Format 4 has the new command, and a flag in `Liveness`, so that old logs replay as they did.

**Tests.** `the_replacement_of_a_drained_machine_stays`, `a_drain_that_is_broken_off_is_finished` and `a_restart_ends_a_drain_which_then_says_so` in the simulation.

# Bug 473: A node of 0.3.0 still takes an upgraded one for two

**Found by** a model tester, who tried to break the fix of [bug 301](bug-301-one-process-two-voters.md).

**How it shows.** Of five nodes, one of 0.3.0 and an upgraded one run, and a dead node's address leads to the upgraded one. The two answer searches.

**Cause.** A dialer of 0.3.0 neither says whom it means nor checks whom it has reached.

**Fix.** Its handshake gives the listener nothing to compare, but each of Raft's requests names the tenure of the voter that it is for. An upgraded node refuses one that names a tenure which it knows to be another address's (`mesh/src/raft/serve.rs`).

**Cost.** A look at the group's few tenures for each request.

**Left.** It can't tell if it never heard of the dead node's last start. It then answers for both if it has started more often than that node, and otherwise refuses as if another process had its own address. That ends once every node is upgraded.

**Test.** `a_node_that_is_reached_at_a_dead_ones_address_…` in the simulation's `twins.rs`. The simulated network checks no names, like 0.3.0.

`a_node_that_has_missed_the_dead_ones_last_start_…` shows what is left, and is expected to fail.

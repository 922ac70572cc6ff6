# Bug 439: a leader behind slow links kept its groups

A model tester found it. With 150 ms each way between one node and the others, its groups' teams got 503s on every node.

**Cause.** A leader takes commands only within 300 ms of sending a heartbeat that a majority has answered, so this one took none. Its followers heard from it often enough to elect no other.
Weights were judged by the CPU alone, and could not have been changed while that node led the root group.

**Fix.** The test of the links already echoes 16 kB twice a second. Those echoes are now timed (`members/health/links.rs`). If the quickest of at least two peers takes over 100 ms, beyond what the node's own work is late by,
the excess counts in its pace. So it loses weight by the rule for a slow CPU, and a delay that all share moves nothing. Past 200 ms it hands over what it leads without waiting for the root leader.

Withdrawing such a node as sick was rejected by reasoning. A link that is full is free once the node has withdrawn, so it would come and go, and weights already wait longer after each relapse.

**Cost.** A node that is over 100 ms from all its witnesses, while most nodes are not, gets little or no work. It stays ready, votes and holds logs.

**Left.** No group takes commands if a majority is over 300 ms from each of its voters. The others' requests may fail in the second or two before the node has handed over.
A node that is short of CPU too takes that for the cause of the delay. On overbooked cores, the others' requests failed for over 10 s in 3 of about 40 runs of the script.

**Tests.** `a_node_behind_slow_links_gives_up_its_groups_and_its_work` and `slow_links_between_all_nodes_move_no_work` in the simulation's `sickness.rs`.

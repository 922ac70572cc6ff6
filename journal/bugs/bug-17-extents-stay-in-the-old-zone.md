# Bug 17: After zones were added, extents and voters stayed in the old one

**Found by** two model testers. Five nodes in one zone got five in each of two more. All were ready, and 22 s later the first zone lost its disks. Of 480
acknowledged spans 310 were gone. The docs admitted only that the voters took up to 20 s to spread.

**Cause.** Holders were chosen once, and both the planner and a newcomer compared only their number. Voters moved between zones for balance alone, and nobody waited for that.

**Fix.** The group's [rule](bug-12-drain-returns-too-soon.md) has the members' zones. It lets no zone have a majority wherever the zones have enough nodes for that.
A node is ready only once such extents are sealed, and most of each group's voters agree on a list that the working nodes could not better
(`cluster/src/members/protection.rs`). A node that returns from a partition goes through that again if it was missed. `drain` waits for the same. The 20 s are gone from the docs.

If so many zones are down that spread holders would have no majority up, the rule gives way, as placement did before. That takes more failures than are promised.

**Failed attempt.** The first rule called a list crowded if one zone had its majority. The random simulation then shrank a cluster, and destroyed the zone with two of a
group's four remaining voters. The limit is now what the list can spare.

**Cost.** Nodes of a new or returning zone are ready a few seconds later, and new ones not before the bucket takes seals.

**Tests.** `the_first_zone_can_be_destroyed_once_the_nodes_of_two_more_are_ready` and `a_zone_can_be_destroyed_once_the_nodes_of_one_that_returned_are_ready` in the simulation.

**A regression.** A model tester found that every start waited for the voters, so one node that was up with a full disk kept all that restarted unready. Now a node waits
only if it can mend the group itself, or if the rule has risen since the last roster without it. One that raised the rule and restarts before it is ready counts as any other
restart, and may be ready a move too soon. Test: `a_node_that_cannot_catch_up_keeps_no_other_from_being_ready` in the simulation.

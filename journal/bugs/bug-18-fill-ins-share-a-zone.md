# Bug 18: With `--roles`, one zone could hold an extent's majority

**Found by** a model tester, on nine nodes with one ingest node in each of three zones. One zone lost its disks, and 4 to 18 acknowledged spans went with it.

**Cause.** Two nodes had to fill in, and they were picked by hash before anything looked at zones.

**Fix.** Holders are picked from all serving nodes, and the limit for a zone counts before the role (`cluster/src/members/placement.rs`). Voters follow the same order. The group's
[rule](bug-12-drain-returns-too-soon.md) refuses any other list.

**Cost.** Where a role's nodes are in too few zones, nodes without it now hold extents or vote, even if enough with the role are up. In return the zones no longer
have to be even within each role.

**Tests.** `nodes_that_fill_in_give_no_zone_a_majority`, and `in_any_cluster_holders_are_admitted_and_have_a_majority_that_is_up` for 2,000 random clusters.

**A regression.** A model tester put four gateways in two zones beside five full nodes in a third. The gateways got three of five votes, and their redeployment on empty disks stopped the cluster.
Their zones now count only for the copies that the other nodes are too few to take. Leaving them out altogether would have brought this bug back for three full nodes with gateways.
Tests: `gateways_hold_only_the_copies_that_the_others_are_too_few_for` and `gateways_take_only_the_seats_that_the_others_are_too_few_for`.

**A second one.** That mend had added "not counting gateways" to the promise about zones, which is a weaker promise and no fix. Where zones are even, gateways now count
(`ledger/rule.rs`). The uneven layout above still leaves them out. Test: `any_zone_of_an_even_layout_can_be_destroyed_though_some_have_only_gateways`.

## Who fills in, in 0.3.0

Where fewer nodes of a role are up than there are replicas, others fill in. Voters and the holders of each extent are spread over
the `--zone`s. With three zones or more, no zone has a majority of either, if the others have enough nodes: two zones need two each for five replicas.
For holders that is so even while another zone is down. It counts before roles, so others also fill in where a role's nodes are in too few zones.
Gateways fill in only for the copies that the other nodes are too few to take, or where the zones are even and the other nodes are in too few of them.
Even zones differ by at most one node. A gateway that fills in needs a lasting disk.

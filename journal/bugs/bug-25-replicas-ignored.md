# Bug 25: `--replicas` was ignored in silence

**Found by** a model tester, who tested changes of membership and repairs.

**How it showed.** The bucket of a cluster with `--replicas 1` was restored, and three nodes were started with `--replicas 3`. They kept one
copy, and one lost disk took most teams.

**Cause.** Only whoever wrote the charter read `--replicas` and `--ledger-groups`, and a restore copied both from the old charter.

**Fix.** A restored cluster is a new one, so its first node settles the number of replicas, with a deed of its own (see [bug
50](bug-50-late-charter.md)). Without the option it is the old cluster's. Any other node whose explicit `--replicas` or `--ledger-groups`
differs from the charter refuses to start, and names both numbers. Teams are tied to their groups, so a restore can't change the number of
those.

**Set aside.** An option of `restore`: the docs say to start the nodes as for a new cluster, and that should simply work.

**Cost.** A node that used to start with an option that had no effect is now refused.

**Tests.** `a_number_of_replicas_or_groups_is_either_taken_or_refused` in the simulation's `restores/records.rs`.

**A regression.** A model tester founded three nodes without the option and ran them with `--replicas 3`. After the upgrade none started. Such a value is now compared with the number of the root
group's voters that the bucket has noted. If the bucket does not answer, the node starts. Test: `a_cluster_founded_without_a_number_of_replicas_takes_the_one_that_it_keeps`.

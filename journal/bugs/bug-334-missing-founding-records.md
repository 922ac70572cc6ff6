# Bug 334: a bucket without its founding records was lost to its cluster

**Found by** a model tester, on real processes.

**How it showed.** A lifecycle rule expired the oldest records, and no segment. No node served or joined, and `restore` found no cluster.

**Cause.** Only corrupt deeds were written again, and only with the record `formed`. Nothing wrote that again.

**Fix.** The checkpoints tell whose the bucket is (`bucket/deedless.rs`). A node writes its deeds again if its cluster has the only ones, unless the bucket is a backup or is being emptied. `restore` and `backup` make up a charter from them, if the teams' numbers bear out the number of groups. The root's leader writes `formed` again.

**Cost.** One read every 20 s. Such a restore does not know the old `--replicas`.

**Test.** The two tests with `first_records` in their names, in the simulation.

**Left.** `founders` and `voters-of/` are not written again, so a restore can't call nodes that are cut off from such a bucket. If the last group has lost its checkpoint too, `restore` still finds no cluster.

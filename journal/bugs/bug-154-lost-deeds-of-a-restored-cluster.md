# Bug 154: With its last deeds lost, a restored cluster's bucket looked empty

**Found by** a model, and reproduced in the simulation.

**How it showed.** The last three deeds of a restored cluster were damaged. `restore` found no checkpoints and advised `--without-damaged`, which would have given up every team. `restore --undo` succeeded, and deleted the cluster's checkpoints.

**Cause.** A lost deed gives way to the one before it. That was the restore's first, or the old cluster's, whose checkpoints had been deleted since.

**Fix** (`bucket/deed.rs`). Any deed of a restore whose cluster has formed stands for that cluster. If those are all lost, `restore`, its undo and `backup` go by the one cluster that has formed and has checkpoints.

**What remains.** Nodes can't prove their secret against a deed that is lost, so in that last case they don't start until the bucket is restored.

**Cost.** One more listing of `named/` for each of those commands.

**Test.** `a_restored_clusters_bucket_is_restored_however_many_of_its_deeds_are_lost` in the simulation's `restores/records.rs`.

# Bug 491: A restore needs `--without-damaged` though nothing is lost

**Found by** seed 2485, one of 500 new seeds of the simulation at commit `67f5e32d`. It was not tried on real processes.

**How it shows.** The store damages uploads, and the bucket is copied just as a checkpoint has arrived damaged. `restore` refuses it, though the checkpoint before has all that was flushed.

**Cause.** It is the cost of the fix of [bug 441](bug-441-restore-passes-a-corrupt-checkpoint.md), which stays since that bug lost flushed spans. Nothing in the bucket says whether a flush has relied on a checkpoint.

**Open.** The objects' dates were weighed as evidence, but a plain copy of a bucket changes them. A leader could record the number that it has relied on, and that was weighed but not built.
The record would have to land after the checkpoint is read back and before any flush or revocation returns, so each of those would wait for one more put, and each checkpoint cost a put and a deletion more.
That would spare an option in the moment between a damaged upload and its repair, where the refusal loses nothing.

**Test.** `test_a_checkpoint_that_arrived_damaged_…` in `faults/test_restore_damage.py` is expected to fail. Seed 33 met it in CI. The random runs required a restore to pass over a corrupt checkpoint in silence, which is bug 441 and against the manual.
They now require a refusal that names just the checkpoints which the store has damaged, give the option, and make the same checks of the restored spans.

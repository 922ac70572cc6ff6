# Bug 500: nodes whose bucket was emptied acknowledged changes

**Found by** a model tester, on real processes.

**How it showed.** With the old and the restored cluster in `--url`, a revocation reached only the old one. And `team retention` took its preview from the old one and erased spans in the new one.

**Cause.** The check of bug 442 refused only once another cluster had the same bucket.

**Fix.** It refuses after any loss of the cluster's bucket (`api/superseded.rs`). A revocation takes effect on the old nodes first, since they still answer searches.

**Cost.** A key for a rescue needs the header `Tidewrack-Rescue` on these nodes too.

**Test.** `faults/scripts/retention_is_previewed_on_the_old_cluster.py`. The fix of bug 379 had already mended the revocation.

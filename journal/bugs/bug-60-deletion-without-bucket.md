# Bug 60: a cluster without its bucket acknowledged a team's deletion

**Found by** a model tester, who followed the operator's procedures, with slips.

**How it showed.** After a restore had taken the bucket, the old cluster still deleted a team and set a retention, which the cluster that
had the bucket never saw.

**Cause.** Only spans, trace deletions and flushes asked whether the bucket was lost.

**Fix.** Deleting a team, setting a retention and compacting ask too. Keys can still be made and revoked and a retention lifted, since the
rescue by `export` may need that.

**Cost.** None.

**Tests.** `assert_shut` in the simulation's `restores.rs`, which three tests use.

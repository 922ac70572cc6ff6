# Bug 231: `flush` hinted at a retry for a missing segment

**Found by** a model tester, on real processes.

**How it showed.** With the bucket's segments and the caches deleted, a search's 503 had no hint, but that of `flush` had one.

**Cause.** `vouch_for_bucket` in `node/flush.rs` called the segment unavailable, which always carries a hint.

**Fix.** It calls it damaged, as reads do.

**Cost.** None.

**Test.** `a_flush_fails_while_a_segment_is_missing` in the simulation now checks the kind of error.

# Bug 231: `flush` hints at a retry for a missing segment

**Found by** a model tester, on real processes.

**How it showed.** With the bucket's segments and the caches deleted, a search's 503 had no hint, but that of `flush` had one.

**Cause.** Not traced.

**Open.** No fix was tried yet, and it has no test. A sketch: leave the hint out, as reads do.

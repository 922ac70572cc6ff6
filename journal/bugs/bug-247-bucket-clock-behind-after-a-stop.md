# Bug 247: After a stop, a bucket whose clock was behind let expired spans be kept, read and acknowledged

**Found by** a model tester, on real processes.

**How it showed.** As [bug 200](bug-200-slow-bucket-after-a-stop.md) did, with a store 5 minutes behind three nodes that agreed: 2 of 2 runs, and not with equal clocks.

**Cause.** `Views::caught_up` moved the cutoff as far as the bucket's clock confirmed, and then went on even if that was nowhere.

**Fix** (`views/expiry.rs`). It waits until ticks have made up the rest. A bucket that is over 15 minutes behind, which S3 would not serve, still means that the nodes' clocks are wrong, and requests go on.

**Not taken.** Believing the nodes within those 15 minutes. It refuses nothing, but destroys spans if they are the wrong ones.

**Cost.** After a stop, requests that depend on the cutoff get a 503 for as long as the stop lasted or the bucket's clock is behind, whichever is less.

**Test.** `a_bucket_whose_clock_is_minutes_behind_…` in the simulation's `retention/skew.rs`, seen failing without the fix.

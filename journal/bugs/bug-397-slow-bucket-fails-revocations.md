# Bug 397: with a slow bucket every try of a revocation failed, after 10 s

A model tester found it. The bucket took 3 to 4 s for each request.

**Cause.** Each try wanted a checkpoint that began after it had arrived, and that work was dropped with its caller.

**Fix.** A try ends within 5 s, and its checkpoint goes on. A leader answers a repeat from [the number at which the key went](bug-541-steady-revocations-are-never-confirmed-by.md) (`upkeep/checkpoints.rs`).

**Cost.** A revocation that took 5 to 10 s now takes two tries, and the second gets a 404.

**The flush.** It took 60 s to fail if the store left only the writes of segments unanswered. Now a write whose first two tries got no answer counts as [a refused one](bug-134-flush-without-writes.md), while the store answers a trial write promptly (`engine/src/store/retry.rs`).
For a small write that is after 3 s. Until then nothing tells it from a slow one, so a store that is that slow with segments alone gets one flush refused, whose seal goes on.
Once a write has succeeded that late, flushes wait for 10 minutes as they did before.

**Other routes.** 25 administrative routes were timed without a majority, with a silent bucket, with both, and after a pause. Only after the pause did some take 5 s, since a change waited for a look at the bucket before its own time began. Both now share one limit (`api/superseded.rs`).

**Test.** `with_a_slow_bucket_each_try_of_a_revocation_is_timely_and_one_succeeds_beside_writes` in the simulation's `administration/access.rs`, and `test_flush_is_refused_in_time_by_a_store_that_leaves_only_segments_unanswered` in `faults/test_access.py`.

`a_flush_whose_writes_are_ignored_…` shows what is left, and is expected to fail.

# Bug 397: with a slow bucket every try of a revocation failed, after 10 s

A model tester found it. The bucket took 3 to 4 s for each request.

**Cause.** Each try wanted a checkpoint that began after it had arrived, and that work was dropped with its caller.

**Fix.** A try ends within 5 s, and its checkpoint goes on. A leader remembers which removals its last checkpoint has, and answers a repeat from that (`upkeep/checkpoints.rs`).
Comparing checkpoints' numbers would not do, since writes raise those every second.

**Cost.** A revocation that took 5 to 10 s now takes two tries, and the second gets a 404.

**What is left.** A flush still takes 60 s to fail if the store leaves only the writes of segments unanswered, since that [looks like a slow seal](bug-134-flush-without-writes.md). No fix was tried. `faults/test_access.py` has its test, which is expected to fail.

**Test.** `with_a_slow_bucket_each_try_of_a_revocation_is_timely_and_one_succeeds_beside_writes` in the simulation's `administration/access.rs`.

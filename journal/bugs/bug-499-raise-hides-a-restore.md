# Bug 499: raising a restored cluster hid the restore from the old nodes

**Found by** a model tester, on real processes.

**How it showed.** Paused nodes of 0.3.0 woke after their bucket had been restored and raised. They were ready, answered searches and acknowledged spans.

**Cause.** A bucket of an unknown format was an error, and the lease takes any error for an outage.

**Fix.** It is a loss now (`Loss::Later`). Release 0.3.0 can't be changed, so `upgrade` on a restored cluster first calls the old founders and voters. It refuses while one runs without the bucket, or takes connections and does not greet (`bucket/guard/old_nodes.rs`). Deeds that 0.3.0 can read were weighed, but then the bucket would no longer refuse that release.

**Cost.** Such an upgrade takes up to 3 s longer.

**Test.** `a_bucket_of_a_later_format_is_no_outage` in the simulation, and `faults/scripts/raise_hides_a_restore_from_paused_nodes.py`.

**Left.** A node of 0.3.0 whose machine is suspended or cut off during the raise looks like one that is gone, and to wait for it would forbid the raise after any real loss. If a majority of them come back, they serve until they are stopped.

**What is left** shows in `faults/scripts/raise_hides_a_restore_from_a_node_that_is_out_of_reach.py`, which is expected to fail.

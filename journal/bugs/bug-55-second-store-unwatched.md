# Bug 55: only the first store was watched

**Found by** a model tester, who followed the operator's procedures, with slips.

**How it showed.** With the second of two stores down, `flush` hung for minutes and no metric showed it. With it emptied, all nodes stayed
ready, and none could start again.

**Cause.** The watch and the probe read only the charter, which is on the first.

**Fix.** Both read every endpoint's records. One that was emptied is a loss of the bucket. Each of the watch's questions has its own loop,
so an endpoint that is down delays neither the roll call nor the look at the deed.

**Cost.** With several endpoints, three small reads of each every 2 s.

**Tests.** `an_emptied_second_endpoint_is_a_loss` and `a_silent_second_endpoint_ends_waits_and_shows_but_is_no_loss` in `bucket/tests.rs`.

**A regression.** A model tester flipped a bit in the second store's `mark`, `place` or `id`. That was taken for an emptied store, and all writes stopped. A damaged record is now written again
if the endpoint's others fit. A `place` alone is the same in a backup, so it is enough only for a node that has seen the list fit. Test: `a_damaged_record_of_a_second_endpoint_is_written_again`.

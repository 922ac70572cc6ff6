# Bug 378: A percentile of 77 MB, and a table of 37 MiB, got a 400

**Found by** a model tester, on real processes.

**How it showed.** The median of 12,000 arrays of 800 doubles needed "one step of 445 MiB". A table of 10,000 rows out of 21,000 groups had "results over 59 MiB".

**Cause.** A source took 16,384 rows at once whatever their values, and copied their lists. The coordinator kept twice `limit` rows, and counted them all as results.

**Fix.** A batch that passes 64 MiB is made smaller, and grows again once it is light. Lists go to their groups 1 MiB at a time (`index/src/search/measure.rs`).
Only the rows and values that are left at the end count as results. Until then, long keys wait in the temporary file (`read/totals/shelf.rs`). `count_by` had the same flaw.

**Cost.** A table sorts its leading rows four times as often.

**What is left.** One span is still read whole, so the distinct values among millions in one array can get a 400. So can one group's percentile of over 59 MiB of numbers, if their spans all start in the same nanosecond.

**Tests.** `a_percentile_of_long_arrays_is_answered` and `only_the_rows_that_are_left_at_the_end_count_as_results` in `scans`.
`a_percentile_of_long_arrays_with_one_start_time_is_answered` there shows what is left, and is expected to fail.

# Bug 390: hints and reads of traces passed a team's limit

A model tester found it. With hints, a team took 30 times its limit. 48 reads of a trace at once took five minutes' worth.

**Cause.** A search settled, and took its `stats`, before its hint. Other reads were charged only after they had been answered.

**Fix.** Every read settles before its reply starts, in one place (`api/billing.rs`), and a stream then pays as it goes. Once the last minute is used up, all streams but one are slowed.
[A lone download never is](bug-539-lone-download-of-a-limited-team.md). `cpu_ms` was cut to whole milliseconds, so the rest now goes to the node's next search.

At first a search settled by itself, before its hits were put in order and encoded. With 10,000 hits its `stats` and the limit then had a seventh to a quarter of its CPU time. Now a long reply has its `stats` written last.

**Cost.** A limited team's streams call the node that counts, once for each 1 to 50 ms of CPU.

**What is left.** Streams are slowed only from format 6 on. The work of a call to another node that is given up is in neither the `stats` nor the limit.

**Test.** `the_stats_of_searches_have_the_cpu_time_of_their_hints` and `the_stats_of_searches_have_the_cpu_time_of_encoding_their_replies` in `contract/request_log.rs`, the tests of `node/limits/tokens.rs`, and the script `reads_of_traces_pass_the_limit`.
`a_search_is_charged_for_the_calls_that_it_has_abandoned` in the simulation's `hedges.rs` is expected to fail.

# Bug 390: hints and reads of traces passed a team's limit

A model tester found it. With hints, a team took 30 times its limit. 48 reads of a trace at once took five minutes' worth.

**Cause.** A search settled, and took its `stats`, before its hint. Other reads were charged only after they had been answered.

**Fix.** A search settles after its hint. Every other read settles before its reply starts, in one place (`api/billing.rs`), and a stream then pays as it goes. Once the last minute is used up, all streams but one are slowed.
A lone download never is. `cpu_ms` was cut to whole milliseconds, so the rest now goes to the node's next search.

**Cost.** A limited team's streams call the node that counts, once for each 1 to 50 ms of CPU.

**What is left.** Streams are slowed only from format 6 on. Encoding a search's reply comes after its `stats`, and is in neither them nor the limit. Nor is the work of a call to another node that is given up.

**Test.** `the_stats_of_searches_have_the_cpu_time_of_their_hints` in `contract/request_log.rs`, the tests of `node/limits/tokens.rs`, and the script `reads_of_traces_pass_the_limit`.

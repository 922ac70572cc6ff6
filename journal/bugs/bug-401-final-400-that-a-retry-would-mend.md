# Bug 401: A long search got a final 400 where another try would be answered

Model testers saw it twice beside steady deletions and a slow store. The records had the slow store as an open doubt.

**Cause.** There were two. A search that [starts again](bug-87-count-starts-again.md) keeps its 60 s, and was then told that it is too long by itself. And at 60 s the node that took the request ends it first,
and judged the store by its own last reads, though it may have made none.

**Fix.** A search that has started again after 2 s or more, and then runs out of time, gets a 503 with a hint (`after_setback` in `read/snapshot.rs`). At the limit, a node that has called others waits 0.2 s for their word on the store before it refuses for good (`engine/src/work.rs`).
A slow store is no excuse for a request that has not read it.

**Tried first.** Searchers of a slow store gave up a second before the limit. An older test showed that this refuses a scan whose reads still land.

**What is left.** A deletion beside a move still starts a search again, with the results of unchanged segments kept. Under steady deletions, a search that would be too long anyway may get the 503 each time.

**Test.** `a_node_that_reads_nothing_itself_does_not_refuse_a_scan_of_a_slow_store_for_good` in the simulation's `deadlines.rs`. The other half has a unit test of the new function, in `read/snapshot.rs`.

`a_long_count_is_answered_beside_the_deletion_…` shows what is left, and is expected to fail.

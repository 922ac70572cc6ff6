# Bug 31: a slow search held its tail's lock

**Found by** two model testers. Beside one count of 17 s on unsealed spans, the team's writes and top-20 searches got 503s.

**Cause.** A search held the read lock through all its pauses and its waits for the pool. The next write queued for the write lock, and since the lock
is fair, every later search queued behind that.

**Fix.** A search has the lock for one step at a time (`cluster/src/tails/pinned.rs`). Its reader keeps the order of rows and the bounds that the tail had
when it began, and no reference to the tail over a pause, which the compiler checks (`index/src/tail/lend.rs`).

There was a second way to the same stall. Tokio hands a lock to a waiter at once, though a waiter on the pool may not run for seconds. So a task of its
own waits for the lock, and keeps it for the search for 2 ms at most.

**Rejected.** Having the writer retire a tail that is locked makes an extent for each slow search, and doesn't help a holder that must replay more of
it. A copy of the tail for each slow search has no bound on its memory.

**Cost.** A search takes the lock at each step, and an uncontended one at each look at the tail. A batch that arrives during a search copies the order of rows and the list of
chunks, up to 400 KB for an ordinary tail.

**Tests.** `contract`: `steps::a_slow_search_of_fresh_spans_keeps_no_write_and_no_short_search_waiting`. `index`:
`a_search_answers_for_its_batches_though_the_tail_grows_at_every_pause`. `pinned.rs`: `a_search_that_gets_no_cpu_keeps_no_write_waiting`.

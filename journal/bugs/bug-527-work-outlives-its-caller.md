# Bug 527: A search went on after its caller had left, if the pool's threads were starved

**Found by.** CI, and models that ran `work_ends_with_its_caller_on_every_node` on busy cores.

**How it showed.** A search of 50-90 ms did all its work after its caller had left, in about one run of ten beside other load. Sixteen copies of that test alone on four cores did not show it.
It showed at once when the threads were made to stall for 0.9 s.

**Cause.** A task of the pool that was cancelled got dropped in its next turn on a thread. Those have a low priority. Until then its calls stayed open, and other nodes finished their parts on their event loops.

**Fix.** Whoever leaves a task drops its future there and then (`engine/src/cancel.rs`). One that is being polled is dropped by its worker, as before.

**Failed attempts.** [Ending a rebuild with its caller](../warm-second.md#a-rebuild-ends-with-its-caller) was right, but was not this cause. Moving cancelled tasks to the loops after a stall was considered: a stall takes 50-100 ms to notice, which is the whole search.

**Cost.** Two allocations for each task, and a lock that nobody else wants for each poll. An event loop may free what a large request held.

**Test.** `work_that_waits_is_dropped_at_once_though_the_threads_are_stalled` in the engine's `pool.rs`.

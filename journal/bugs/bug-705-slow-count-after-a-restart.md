# Bug 705: a count in volumes is slow just after a restart beside a slow store

**How it showed.** The simulation allows any request 5 s. With all nodes just restarted and a store at 200-600 ms, a count was answered rightly after 7.2 s. One searcher took 6.8 s for five rounds and 19 requests, which should take under 3 s.

**Cause.** Scans and prefetch shared one window of bytes, which a new node's prefetch keeps full. A scan went first, but only once some of that had landed, so each of its rounds took up to two.
That is inferred: the scenario's timing had changed before this was mended, and it no longer failed.

**Fix.** Prefetch has room of its own, and the least of it while scans read (`engine/src/read/link/`).

**Tests.** `a_scan_does_not_wait_for_the_tables_that_a_new_node_is_fetching` in the engine, and the scenario, with its timing and its limit.

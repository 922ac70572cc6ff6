# Bug 510: A late retry replaced a finished span while a date was put right

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** The nodes' clocks were corrected 4 s before the store's. Running copies that were sent meanwhile replaced the hidden finished ones.

**Cause.** The cutoff for new spans goes back with the nodes' clocks, and hidden spans return only with the bucket's.

**Fix** (`ledger/commit.rs`). In between, a request gets a 503 if it would replace a hidden copy that ends later. Holding the cutoff until the bucket agrees was turned down, since all new spans would be rejected for that long.

**Cost.** None otherwise. If the retention is made longer under the wrong date, such a resend still replaces its hidden copy: it must be saved if the date is right.

**Test.** `a_late_retry_undoes_no_finished_span_…` in the simulation's `retention/probation.rs`.

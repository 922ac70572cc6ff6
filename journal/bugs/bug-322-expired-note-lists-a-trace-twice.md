# Bug 322: Pages by trace listed a trace twice when its annotation expired

**Found by** a model tester, on real processes.

**How it showed.** `timeout OR @note.flagged:*` by trace gave 30 hits for 20 traces, when the annotations expired between two pages.

**Cause.** A trace's first match decides its page. Only a search from the oldest on was thought to lose first matches, but a note's expiry changes matches at any start time.

**Fix** (`read/coordinator.rs`, `read/notes/conditions.rs`). A search by trace with a condition on annotations takes a hold, and its later pages judge those conditions as the first did, as they do `TRACE(...)`. They still show no expired value.

**Cost.** Such a search writes to the ledger, at most every 30 s for a team. What expires meanwhile stays in storage for up to 12 minutes.

**Tests.** `pages_by_trace_list_each_trace_once_…` in the simulation's `retention/kinds.rs`, in both orders and with `NOT`.

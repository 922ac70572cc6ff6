# Bug 480: After a stop, a segment was rewritten every 10 s

**Found by** a model tester, on real processes.

**How it showed.** An idle team of 3 MiB wrote over 30 MiB in 2 minutes.

**Cause.** The cutoff of a [probation](bug-315-wrong-date-at-a-start.md) rises with every tick, and the slack between rewrites applied only to the present cutoff.

**Fix** (`ledger/policy/rewrites.rs`). It applies to both.

**Cost.** None.

**Tests.** `a_segment_at_the_cutoff_…` in the simulation's `retention/probation.rs`.

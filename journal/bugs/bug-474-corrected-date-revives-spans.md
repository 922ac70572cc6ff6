# Bug 474: Putting a date right revived what a shorter retention had expired

**Found by** a model tester, on real processes.

**How it showed.** After a real stop, a retention went from 30 days to 1 and back. A start 40 days ahead was then put right, and all that had expired was back.

**Cause.** The cutoffs went back as far as the lowest of all advances on [probation](bug-315-wrong-date-at-a-start.md), which was that of the real stop.

**Fix** (`ledger/probation.rs`). Only the advances that passed the corrected time are taken back.

**Cost.** None.

**Tests.** `a_date_that_is_put_right_brings_back_nothing_…` in the simulation's `retention/probation.rs`.

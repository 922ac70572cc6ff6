# Bug 508: A second wrong date erased all spans after the first was put right

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** A start 40 days ahead was corrected. A start 45 days ahead on the same day dropped every segment.

**Cause.** The fixes of bugs 475 and 479 met. The cutoff went to the date that had been taken back, and then five days on. That second step passed for a stop, which ended the probation of the first.

**Fix** (`ledger/probation.rs`). An advance from a date that was taken back, or from before it, shortens no probation.

**Cost.** After a correction, one real stop does not count toward erasure.

**Test.** `a_second_wrong_date_…` in the simulation's `retention/probation.rs`.

# Bug 509: A stop after a wrong date expired spans by a lifted retention

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** The retention was lifted under a date 40 days ahead, and the cluster was started a week later with the right one. A week of spans stayed hidden.

**Cause.** The error that was taken off the former cutoff was too small by the length of the stop, which nothing had counted.

**Fix** (`ledger/probation.rs`, `views/expiry.rs`). A leader that has not run under the wrong date takes former cutoffs back to where they would be without it.

**Cost.** Spans that did expire in the stop before the wrong date then come back, if the retention was made longer meanwhile. Nothing tells how long that stop was.

**Test.** `a_stop_after_a_wrong_date_…` in the simulation's `retention/probation.rs`.

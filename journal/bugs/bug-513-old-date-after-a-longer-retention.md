# Bug 513: After a longer retention, an old date revived spans for good

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** Spans expired in a stop, and the retention was then lifted. A start with the date of before the stop brought them back, and they stayed with the right one. Release 0.3.0 did not have this.

**Cause.** The correction lowered the former cutoffs and remembered only the date. Its return raised just the present cutoff.

**Fix** (`ledger/probation.rs`). The former cutoffs are remembered too, and hold again if all clocks return to within an hour after that date. Meanwhile a resend is stored anew, so that it is not hidden with its first copy.

**Cost.** If the clocks return later than that, the spans stay. That may be a real stop after a wrong date, where hiding them would be a loss. So do those that were merged with later ones meanwhile.

**Test.** `what_an_old_date_brought_back_is_hidden_again_though_…` in the simulation's `retention/probation.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.

# Bug 589: `accept-loss` under a wrong date destroyed the spans that it was to save

**Found by** a model tester, on real processes.

**How it showed.** The date was 40 days ahead at the start after a loss, and was put right seconds later. None of 60,000 replayed spans stood or was listed.

**Cause.** The replay cleared whatever the present cutoff rejected, though that was on [probation](bug-315-wrong-date-at-a-start.md).

**Fix.** The ledger lists such a span as `unchecked`, and no list shows it while it is hidden (`ledger/replay.rs`). It is replayed if the date is taken back, and discarded if that is borne out. The ledger decides, since the cutoff may catch up while a part is on its way.

**Cost.** Format 6, as for all probation. After a loss and a long stop, the leader reads such an object every 5 s for up to a day, and so do searches that overlap its times.

**Test.** `faults/scripts/wrong_date_at_a_loss_drops_the_replay.py`, which fails without the fix.

# Bug 477: A first retention under a wrong date at a start erases spans

**Found by** a model tester, on real processes.

**How it showed.** Nodes and store started 40 days ahead, and a team got its first retention, of 30 days. With the right date again, none of today's spans was left.

**Cause.** A [probation](bug-315-wrong-date-at-a-start.md) begins when the time is far past the one that the team's cutoff had reached. A team without a retention has none, and all clocks agree.

**Attempts.** Two ways were thought through, and neither was built. With every first retention on probation, all that it removes would stay stored for up to a day, on clusters with right clocks too. The team's newest span is no witness of the time, since backfills are old and senders' clocks may be wrong.

**Fix** (`ledger/calendar.rs`). Each group keeps the date, which its leader compares with the clocks once a minute. A leap is doubted for a day of running. A first retention in that time is on probation from the date without the leap.

**Cost.** Format 6. For a day after a stop of over a minute, what a first retention removes stays stored as long as any probation lasts. A restored cluster has no date to go by.

**Tests.** `test_a_first_retention_under_a_wrong_date_erases_nothing` in `faults/test_wrong_dates.py`, which fails without the fix.

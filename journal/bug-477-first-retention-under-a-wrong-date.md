# Bug 477: A first retention under a wrong date at a start erases spans (open)

**Found by** a model tester, on real processes.

**How it showed.** Nodes and store started 40 days ahead, and a team got its first retention, of 30 days. With the right date again, none of today's spans was left.

**Cause.** A [probation](bug-315-wrong-date-at-a-start.md) begins when the time is far past the one that the team's cutoff had reached. A team without a retention has none, and all clocks agree.

**Attempts.** Two ways were thought through, and neither was built. With every first retention on probation, all that it removes would stay stored for up to a day, on clusters with right clocks too. The team's newest span is no witness of the time, since backfills are old and senders' clocks may be wrong.

**What a fix needs.** Each group would record the time while it runs, even if no team has a retention, and doubt a gap in that for a day.

**Tests.** `test_a_first_retention_under_a_wrong_date_erases_nothing` in `faults/test_wrong_dates.py`, which is marked as failing.

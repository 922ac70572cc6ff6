# Bug 479: Short runs kept expired spans in the bucket for months

**Found by** a model tester, on real processes.

**How it showed.** With a retention of 7 days and short runs on days 30, 60 and 90, a wholly expired segment was still stored.

**Cause.** A [probation](bug-315-wrong-date-at-a-start.md) counted only the time in which the cluster ran.

**Fix** (`ledger/probation.rs`). A later stop counts too, as far as the bucket's clock confirms it.

**Cost.** What expires in a stop still stays for up to a day after the next start, which the manual now says. Two starts with wrong dates, the second a day further ahead, erase what the first had hidden: nothing tells them from two stops.

**Tests.** `the_time_of_a_later_stop_…` in the simulation's `retention/probation.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.

# Bug 373: Other teams' backlog got a bystander's large spans refused

**Found by** a model tester, on real processes.

**How it showed.** In an outage of the bucket, forty teams filled their allowances. The ledger was charged 940 MB, and another team's spans of 8 MB all got a 503.

**Cause.** The sum of [bug 372](bug-372-ledger-passes-the-limit-in-an-outage.md), and a charge of three copies for all of it.

**Fix.** That sum is bounded. Only one group makes a snapshot at a time, so copies are charged for one share, or for the largest team (`ledger_client/memory.rs`). Three shares are then charged 360 MiB at 1 GiB.

**Cost.** None.

**Tests.** That of bug 372, which also checks the charge.

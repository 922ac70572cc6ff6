# Bug 620: After a restore, a clock that was two minutes fast brought back all expired spans

**Found by** a model tester, on real processes. The fix of bug 592 caused it, and no release has it.

**How it showed.** A restored team got a retention, which was then lifted. The node restarted with the right time, and spans of 100 and 1,000 days were back. The store's clock had been right throughout.

**Cause.** A restored group knows no earlier date, so its one advance on [probation](bug-315-wrong-date-at-a-start.md) began in 1970. A correction after a stop goes back to the beginning of the advance.

**Fix** (`ledger/probation.rs`). There are two advances: to what the bucket's clock has confirmed, and from there to the nodes' time. If only the nodes' clocks go back, the first stands.
An advance also learns of a new retention at once, since that may be lifted before the next tick.

**What stays.** If the bucket's clock goes back too, or was silent, nothing bounds the error. All that the retention expired then counts as expired in a stop, which [475](bug-475-old-date-revives-spans.md) and [513](bug-513-old-date-after-a-longer-retention.md) are about.

**Cost.** None.

**Test.** `clocks_that_alone_were_fast_after_a_restore_…` in the simulation's `retention/probation.rs`.

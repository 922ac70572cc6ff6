# Bug 511: An annotation that was saved under an old date was lost

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** After a start 40 days behind, an annotation replaced another. With the right date, both were gone.

**Cause.** A note is dated no earlier than its team's cutoff stands for, but that goes back with the clocks.

**Fix** (`ledger/probation.rs`). When the clocks go back from a time that was not on probation, the team carries that time on for a day, and dates no note before it.

**Cost.** Format 6. If the clocks had been ahead for longer than a probation, the notes of that day are dated ahead too, and expire late. A team without a retention keeps no such time.

**Why not for every team.** Clocks that go back 40 days are wrong now, or were until now, and the cluster sees the same in both cases. An annotation has one time, which is shown and which it expires by. So the earlier date is wrong in one case, and the later in the other.
The later would give every team wrong times for a day after any correction, to guard those that get a first retention afterwards. That is a choice between two faults, and the other was not built.

**Test.** `a_note_that_is_saved_under_an_old_date_…` in the simulation's `retention/probation.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.

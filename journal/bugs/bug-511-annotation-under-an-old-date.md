# Bug 511: An annotation that was saved under an old date was lost

**Found by** a model tester, on real processes, with the clocks of all nodes and of the store wrong together.

**How it showed.** After a start 40 days behind, an annotation replaced another. With the right date, both were gone.

**Cause.** A note is dated no earlier than its team's cutoff stands for, but that goes back with the clocks.

**Fix** (`ledger/probation.rs`). When the clocks go back from a time that was not on probation, the team carries that time on for a day, and dates no note before it.

**Cost.** Format 6. If the clocks had been ahead for longer than a probation, the notes of that day are dated ahead too, and expire late.

**Second fix** (`ledger/calendar.rs`, `spans/src/note.rs`), for a team that gets its first retention later. Clocks that go back 40 days are wrong now, or were until now, and the cluster sees the same in both cases.
Dating every team's notes by the later time would have shown wrong times for a day after any correction. So a note can have two: the one that is shown, and a later one that retention goes by.
The group's calendar carries on the time that it was sure of, for a day after the date goes back. Each request for annotations asks for it, beside the team's view. A preview of a retention counts by the second time.

**Attempt.** The first version took any date that the group had been sure of. A group's first date is sure, so a founder with a fast clock could have made a day's notes outlive their retention. It now counts only as far as the bucket's clock has been.

**Third fix.** A tester lost a note in the day after a stop of ten days. The stop was a leap in doubt, so only the time before it was carried on. A date from a day before both is no correction of the leap, so the leap now counts then, as far as the bucket has confirmed it.
At first that missed teams with a retention, since I looked for the setback in the time that their cutoff had already raised.
And any setback counted, so another tester had notes outlive their retention by 400 days, after a short leap of clocks that were five minutes fast.

**Turned down.** A cutoff of its own for notes would have touched every reader of cutoffs. A time in each team's settings would have changed every team with each tick.

**Its cost.** Format 6, one more ledger query for each request that saves annotations, and [bug 669](bug-669-note-kept-by-a-wrong-date.md).

**Tests.** The four `a_note_that_is_saved_under_an_old_date_…` in the simulation's `retention/probation.rs`, and those in `ledger/calendar.rs`. The second fix's case was also run on real processes, and failed before it.

**What is left.** Notes are not guarded before the raise, once the date has been behind for over a day, or while the group knows no sure date, as in the day after a restore.
Nor are they in a group's first seconds, before it has the bucket's date. A test in `retention/open.rs` is expected to fail for that.
Without the limit of a day, one wrong date in the future would keep all later notes. A test in `ledger/calendar.rs` is expected to fail for that limit.
Another is for a setback in the day after a stop, if it is not a day longer than the stop. That looks just like the correction of a wrong leap.

# Bug 669: After a wrong date is put right, a day's annotations expire late

**Found by** the model that made the second fix of [bug 511](bug-511-annotation-under-an-old-date.md), as the price of that fix.

**How it shows.** All clocks, the bucket's too, are ahead when a cluster begins or is raised, or for over a day. They are put right. The annotations of the next day outlive a retention by as much as the date was ahead.

**Cause.** Those notes are kept as if the date that the clocks left had been right. Teams that had a retention at the time already had that with the first fix.

**Why it is open.** The nodes and the bucket see exactly the same if the right date was the one that the clocks left. Then expiring these notes by the earlier date loses them, which is worse.
Saving an annotation again after that day, or deleting its trace, ends it.

**Test.** `a_note_expires_in_time_once_a_date_…` in the simulation's `retention/open.rs` is expected to fail.

# Bug 591: A wrong date erased a sound segment that was still marked as damaged

**Found by** a model tester, on real processes.

**How it showed.** A missing segment was put back during a stop. The node started with a wrong date for 3 s, and the segment was dropped and deleted.

**Cause.** The fix of [bug 481](bug-481-lost-segment-on-probation.md) gave no probation to a damaged segment. But the mark outlasts the damage by minutes.

**Fix.** Segments of spans get their probation, damaged or not. One of annotations would block all others, so it still gets none, but its mark is cleared when a probation begins: it must fail anew.

**Turned down.** Letting the check for resends pass over a hidden segment would save a second copy if the date were then taken back.

**What is left.** A segment of annotations that is still missing under the wrong date can't be put back later. If the date is right, new annotations must be saved, and nothing tells which of its notes they replace. That shows in `retention/open.rs`.

**Cost.** It caused [bug 618](bug-618-lost-segment-on-probation-refuses-writes.md).

**Test.** `a_wrong_date_erases_no_segment_that_was_put_back_during_the_stop` in the simulation's `retention/probation.rs`.

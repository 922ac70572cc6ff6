# Bug 660: In an outage of the bucket, a start waited for a silent node once for each fresh seal

**Found by** a model tester, on real processes. The fix of bug 641 caused it, and no release has it.

**How it showed.** The bucket goes down before a checkpoint has the last seals. One of five nodes is paused, and another is restarted. That one was not ready for 17 s with 30 such seals, and for 45 s with 100. Otherwise it takes 4 to 6 s.

**Cause.** A start waits until the holders of those seals' extents have been seen to. The extents were taken one by one, and each waited for its call to the silent holder to fail.

**Fix** (`upkeep/kept.rs`). Sixteen are taken at once. The wait still grows with their number, at a sixteenth of the rate.

**Test.** `faults/scripts/start_in_an_outage_waits_for_a_silent_holder.py`, which fails without the fix.

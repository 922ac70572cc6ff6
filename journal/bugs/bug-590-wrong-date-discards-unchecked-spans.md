# Bug 590: A wrong date discarded `unchecked` spans within 5 s

**Found by** a model tester, on real processes.

**How it showed.** Two acknowledged spans waited for a missing segment. After a restart with a wrong date for 7 s, both were gone.

**Cause.** The leader discarded them by the present cutoff, and not by what may leave storage.

**Fix.** It discards by the latter, and lets those in between wait (`write/found.rs`). See also [bug 589](bug-589-loss-under-a-wrong-date.md).

**Test.** `faults/scripts/wrong_date_discards_unchecked_spans.py`, which fails without the fix.

# Bug 447: `flush` passed a segment that was cut short

**Found by** a model tester, on real processes.

**How it showed.** A move of the bucket left half of an object. `flush`, which the manual makes the check of a move, succeeded.

**Cause.** It asked only whether each name was listed.

**Fix.** It compares the listed length too, and reads an object that differs (`node/flush.rs`).

**Cost.** None: the listing has the lengths.

**Test.** `a_flush_fails_for_a_segment_that_is_cut_short` in `faults/test_restore_damage.py`, which fails on 0.3.0.

# Bug 543: One voter whose clock runs a few percent fast gets some updates refused on the others (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. The fix of bug 470 believes any one witness. A real standstill would show against all.

**Open.** No fix has been tried.

**Test.** `faults/scripts/fast_clock_of_a_peer_refuses_updates.py`, which is expected to fail, and says how it shows.

# Bug 542: A large resend of other spans gets a slow update refused (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. The ledger soon forgets which spans a large resend had, and then overtakes every update that has not seen it. The fix of bug 469 makes that final.

**Open.** No fix has been tried.

**Test.** `faults/scripts/unrelated_resend_refuses_a_slow_update.py`, which is expected to fail, and says how it shows.

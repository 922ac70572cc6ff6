# Bug 617: With a bucket of 350 ms no stop was clean

**Found by** a model tester, on real processes.

**How it showed.** Three nodes got a SIGTERM, and two of them did not serve after a start.

**Cause.** The fix of [bug 586](bug-586-expired-epoch-is-claimed-again.md) read the deed before it listed the checkpoints. A stop then made five requests in turn, where it had made two, within 1.5 s.

**Fix.** A running node knows its own checkpoints' folder, and lists that beside the epochs.

**Test.** `faults/scripts/slowish_bucket_makes_no_stop_clean.py`, which fails without the fix.

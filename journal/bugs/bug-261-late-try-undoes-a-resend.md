# Bug 261: A late try of `import` undid an exact resend after a seal

**Found by** a model tester, in the fix for [bug 237](bug-237-import-order-behind-a-balancer.md).

**How it showed.** An import of wrong copies was given up, and the right ones were imported again. Some seconds after a seal the abandoned try arrived, and replaced them all (3 of 3 runs).

**Cause.** An exact resend leaves no copy, and the ledger forgets it below the floor. That was safe while the gateway supplied `seen`, but a client's number can be below the floor.

**Fix** (`ledger/settle.rs`). A commit that would replace a different copy of equal end is also overtaken if it has not seen the last resend that was forgotten. The number in the 412 is past that, so the next try succeeds.

**Cost.** One more try for such a request, even if the forgotten resend was of other spans.

**Test.** `a_late_batch_undoes_no_exact_resend_that_the_ledger_has_forgotten` in `faults/test_late_tries.py`.
